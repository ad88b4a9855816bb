package play

import (
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/history"
)

const (
	pollEvery   = 250 * time.Millisecond
	statusEvery = 5 * time.Second
	usageEvery  = 2 * time.Second

	// finalLists is how many peers have their whole list read once more after
	// the watch, to show that the changes added up to it. At 1,000 peers a list
	// is megabytes, and reading them all would be a load test of its own.
	finalLists = 16
)

// watchList follows one peer's list for as long as the network runs.
func (p *player) watchList(peer int) {
	cursor := ""
	final := p.draw(len(p.honestHere())) < finalLists
	for pause := time.Duration(0); p.net.Sleep(pause); {
		sent := p.net.Now()
		got, err := p.net.Node(peer).Changes(cursor, history.ChangesWait)
		a := p.answer(peer, sent, got.Standing, err)
		pause = 0
		switch {
		case err != nil:
			p.rec.List(history.List{Answer: a})
			pause = pollEvery
		case got.Reset:
			p.rec.Answer(a)
			if cursor = got.Cursor; !p.readList(peer) {
				cursor, pause = "", pollEvery
			}
		default:
			p.rec.List(history.List{Answer: a, Entries: p.entries(got.Items)})
			cursor = got.Cursor
			if final && p.audit.Load() {
				final = !p.readList(peer)
			}
		}
	}
}

// watchCertified follows what one peer scores before it lists it. watchList shows when the peer is silent.
func (p *player) watchCertified(peer int) {
	cursor := ""
	for pause := time.Duration(0); p.net.Sleep(pause); {
		sent := p.net.Now()
		got, err := p.net.Node(peer).Certified(cursor, RequestTimeout/2)
		if err != nil {
			pause = pollEvery
			continue
		}
		cursor, pause = got.Cursor, 0
		if len(got.Items) > 0 {
			items := lo.Map(got.Items, func(v client.Verdict, _ int) history.Listed {
				return history.Listed{Fingerprint: v.Fingerprint, Scheme: v.Scheme}
			})
			p.rec.Certified(history.List{Answer: p.answer(peer, sent, got.Standing, nil), Entries: p.rec.Entries(items)})
		}
	}
}

// readList records a peer's whole list, and says whether it could.
func (p *player) readList(peer int) bool {
	sent := p.net.Now()
	got, err := p.net.Node(peer).AllPopular()
	a := p.answer(peer, sent, got.Standing, err)
	if err != nil {
		p.rec.List(history.List{Answer: a})
		return false
	}
	p.rec.List(history.List{Answer: a, Whole: true, Entries: p.entries(got.Items)})
	return true
}

func (p *player) entries(items []client.Entry) []history.EntryID {
	if len(items) == 0 {
		return nil
	}
	listed := make([]history.Listed, len(items))
	for i, e := range items {
		listed[i] = history.Listed{Fingerprint: e.Fingerprint, Scheme: e.Scheme, Count: e.Count, CountedIn: e.CountedIn, LateBy: e.LateBy, Reported: e.Status == client.Reported}
	}
	return p.rec.Entries(listed)
}

func (p *player) watchStatus(peer int) {
	every := min(statusEvery, p.head.Epoch)
	for pause := time.Duration(p.draw(int(every))); p.net.Sleep(pause); pause = every {
		p.status(peer)
	}
}

func (p *player) sampleUsage() {
	for at := history.Time(0); p.sleepUntil(at) && !p.audit.Load(); at = max(at+usageEvery, p.net.Now()) {
		p.recordUsage()
	}
}

func (p *player) recordUsage() {
	for _, peer := range p.honestHere() {
		if u, ok := p.net.Usage(peer); ok {
			u.Peer, u.At = peer, p.net.Now()
			p.rec.Usage(u)
		}
	}
}
