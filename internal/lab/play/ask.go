package play

import (
	"encoding/hex"
	"errors"
	"net/http"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/history"
)

// answer describes a request that has just ended.
func (p *player) answer(peer int, sent history.Time, s client.Standing, err error) history.Answer {
	a := history.Answer{Peer: peer, Sent: sent, Received: p.net.Now()}
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		a.Code, a.Epoch, a.Stale = refusal.Code, refusal.Epoch, refusal.Stale
	} else if err == nil {
		a.Code, a.Epoch, a.Stale = http.StatusOK, s.Epoch, s.Stale
	}
	return a
}

// status asks for a peer's status, and records it.
func (p *player) status(peer int) history.Status {
	sent := p.net.Now()
	got, err := p.net.Node(peer).Status()
	s := history.Status{Answer: p.answer(peer, sent, got.Standing, err), Links: got.AllLinks, Neighbours: peers(got.Neighbours)}
	s.Frames, s.Bytes = got.Counters["link_received_frames"], got.Counters["link_received_bytes"]
	for _, q := range got.Queues {
		if q.Waiting > 0 || q.Dropped > 0 {
			s.Queues = append(s.Queues, history.Queue{Name: q.Name, Waiting: q.Waiting, Dropped: q.Dropped})
		}
	}
	if s.Code == 0 {
		p.rec.Answer(s.Answer)
	} else {
		p.rec.Status(s)
	}
	return s
}

// lookup looks an item up, and records the answer.
func (p *player) lookup(peer int, s subject) {
	sent := p.net.Now()
	got, err := p.net.Node(peer).Lookup(s.Item)
	a := p.answer(peer, sent, got.Standing, err)
	if err != nil {
		p.rec.Answer(a)
		return
	}
	entry := history.Entry{Item: s.id, Count: got.Count, CountedIn: got.CountedIn + got.LateBy, LateBy: got.LateBy, Reported: got.Status == client.Reported}
	p.rec.Lookup(history.Lookup{Answer: a, Status: got.Status, Entry: entry, Certified: got.Certified()})
}

// holding names one peer's report of an item in an epoch.
type holding struct {
	subject
	peer  int
	epoch uint64
}

// report asks a holder for its report, and records the answer.
func (p *player) report(h holding) history.Report {
	sent := p.net.Now()
	got, err := p.net.Node(h.peer).Report(h.Item, h.epoch)
	r := history.Report{Answer: p.answer(h.peer, sent, got.Standing, err), Item: h.id, About: h.epoch}
	if err != nil && r.Code != http.StatusNotFound {
		p.rec.Answer(r.Answer)
		return r
	}
	r.Body = reportBody(got)
	p.rec.Report(r)
	return r
}

// tally asks a peer for an item's tally. The caller records it.
func (p *player) tally(peer int, s subject, epoch uint64) history.Tally {
	sent := p.net.Now()
	got, err := p.net.Node(peer).Tally(s.Item, epoch)
	return history.Tally{Answer: p.answer(peer, sent, got.Standing, err), Item: s.id, Body: tallyBody(got)}
}

func reportBody(r client.Report) history.ReportBody {
	body := history.ReportBody{
		State: r.State, ReportEpoch: r.ReportEpoch, RosterVersion: r.RosterVersion, Holder: int(r.Holder), Evidence: r.Evidence,
		Committee: peers(r.Committee), CommitteeIndex: r.CommitteeIndex, Attempt: r.Attempt,
	}
	for _, receipt := range r.Receipts {
		body.Receipts = append(body.Receipts, history.Receipt{Member: int(receipt.Member), Signature: hex.EncodeToString(receipt.Signature)})
	}
	if in := r.Inclusion; in != nil {
		body.Inclusion = history.Inclusion{
			Digests: hexes(in.Digests), Index: in.Index, Leaves: in.Leaves, Path: hexes(in.Path), Root: hex.EncodeToString(in.Root),
		}
	}
	return body
}

func tallyBody(t client.Tally) history.TallyBody {
	body := history.TallyBody{
		TallyEpoch: t.TallyEpoch, RosterVersion: t.RosterVersion, Nonce: hex.EncodeToString(t.Nonce),
		Committee: peers(t.Committee), Holders: peers(t.Holders),
	}
	if t.Count != nil {
		body.Count = *t.Count
	}
	for _, s := range t.Tallies {
		body.Tallies = append(body.Tallies, history.SignedTally{Member: int(s.Member), Count: s.Count, Signature: hex.EncodeToString(s.Signature)})
	}
	return body
}

func peers(ids []uint32) (numbers []int) {
	for _, id := range ids {
		numbers = append(numbers, int(id))
	}
	return numbers
}

func hexes(values []client.Hex) (texts []string) {
	for _, v := range values {
		texts = append(texts, hex.EncodeToString(v))
	}
	return texts
}
