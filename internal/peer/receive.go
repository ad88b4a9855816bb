package peer

import (
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// choresPerSecond is each neighbour's allowance, in checks of a beacon or things as costly.
	choresPerSecond = 16
	// inspectEveryBytes is how many bytes of reports are forwarded for each one that is checked.
	inspectEveryBytes = 16 << 10
)

// Receive takes a frame from a neighbour.
func (p *Peer) Receive(now clock.Time, from roster.ID, frame []byte) error {
	p.advance(now)
	err := p.decoder.Each(frame, func(k wire.Kind, encoded []byte) error { return p.take(from, k, encoded) })
	p.drain()
	return err
}

func (p *Peer) take(from roster.ID, k wire.Kind, encoded []byte) error {
	if m, ok := k.(*wire.Message_Parcel); ok {
		p.received.Add(m.Parcel.GetMessage(), len(encoded))
	} else {
		p.received.Add(encoded, len(encoded))
	}
	switch m := k.(type) {
	case *wire.Message_Pulse:
		p.takePulse(from, m.Pulse)
	case *wire.Message_Parcel:
		p.takeParcel(from, m.Parcel, encoded)
	case *wire.Message_Beacon:
		p.takeBeacon(from, m.Beacon)
	case *wire.Message_Roster:
		return p.takeRoster(from, m.Roster)
	case *wire.Message_Offer:
		if t := p.termFor(from, m.Offer.Epoch); t != nil {
			t.takeOffer(from, m.Offer)
		}
	case *wire.Message_Ask:
		if t := p.term(m.Ask.Epoch); t != nil && (!m.Ask.All || p.chores.Allow(p.kit.Now.Mono, from, 1)) {
			t.takeAsk(from, m.Ask)
		}
	case *wire.Message_Notice:
		if t := p.termFor(from, m.Notice.Epoch); t != nil {
			t.takeNotice(from, m.Notice)
		}
	case *wire.Message_Bundle:
		if t := p.termFor(from, m.Bundle.Epoch); t.seated() {
			return t.member.TakeBundle(from, m.Bundle)
		}
	case *wire.Message_Seal:
		if t := p.term(m.Seal.Epoch); t.seated() {
			t.member.TakeSeal(from, m.Seal)
		}
	case *wire.Message_Proofs:
		if e := p.term(m.Proofs.Epoch).editor(int(m.Proofs.Panel)); e != nil {
			e.TakeShared(from, m.Proofs)
		}
	case *wire.Message_Tips:
		if s := p.seatAt(p.current()); s.spotter != nil {
			s.spotter.TakeShared(from, m.Tips)
		}
	}
	return nil
}

// termFor is term, for a message that the neighbour must be asked to repeat if the beacon comes later.
func (p *Peer) termFor(from roster.ID, epoch uint64) *term {
	t := p.term(epoch)
	if t == nil && epoch >= p.oldest() {
		p.links.missed[from] = true
	}
	return t
}

// seated says whether there is a term, and this peer is on its roster.
func (t *term) seated() bool { return t != nil && t.Router != nil }

// spread returns a topic's gossip, or nil if this peer has no part in it.
func (t *term) spread(topic wire.Topic) *gossip.Spread {
	switch j := t.juror(jury.PanelOf(topic)); {
	case topic == wire.Topic_TOPIC_EDITIONS:
		return t.editions.Spread
	case j != nil && topic == j.ProposalTopic():
		return j.Proposals
	case jury.IsFinding(topic) && t.findings() != nil:
		return t.findings().Spread
	}
	return nil
}

func (t *term) takeOffer(from roster.ID, o *wire.Offer) {
	if s := t.spread(o.Topic); s != nil {
		s.TakeOffer(from, o)
	} else if o.Topic == wire.Topic_TOPIC_BUNDLES && t.seated() {
		t.member.TakeOffer(from, o)
	}
}

func (t *term) takeAsk(from roster.ID, o *wire.Offer) {
	switch s := t.spread(o.Topic); {
	case o.All:
		t.greet(from)
	case s != nil:
		s.Pull.Owe(from, o)
	case o.Topic == wire.Topic_TOPIC_BUNDLES && t.seated():
		t.member.TakeAsk(from, o)
	}
}

func (t *term) takeNotice(from roster.ID, n *wire.Notice) {
	if s := t.spread(n.Topic); s != nil {
		s.Take(from, n)
	}
	if e := t.editor(jury.PanelOf(n.Topic)); e != nil && jury.IsFinding(n.Topic) {
		e.TakeReferred(from, n)
	}
}

func (p *Peer) takeParcel(from roster.ID, parcel *wire.Parcel, encoded []byte) {
	s := p.seatOf(parcel.RosterVersion)
	if s == nil || s.router == nil || len(encoded) > len(parcel.Message)+post.WrappingBytes {
		return
	}
	flow, ok := s.router.Admit(from, parcel)
	if !ok && s.router.TakeDirect(from, parcel) {
		return
	}
	if ok && p.kit.Random.IntN(inspectEveryBytes) < len(parcel.Message) && p.forged(s, parcel.Message) {
		s.router.Close(flow)
		p.kit.Counters["flows_closed"]++
		ok = false
	}
	if !ok {
		p.kit.Counters["parcels_refused"]++
		return
	}
	s.router.Carry(parcel, encoded)
}

// forged checks one of a parcel's reports, so that a flood of fakes ends at the first honest peer.
func (p *Peer) forged(s *seat, message []byte) bool {
	switch m, _ := wire.Decode(message); m := m.(type) {
	case *wire.Message_Reports:
		t := p.termOn(s.router, m.Reports.Epoch)
		return t != nil && p.anyOne(m.Reports.Reports, func(r evidence.Report) bool { return t.Rules.Check(r) != nil })
	case *wire.Message_Tips:
		return s.spotter != nil && p.anyOne(m.Tips, s.spotter.Forged)
	}
	return false
}

// anyOne says whether packed reports are malformed, or one picked at random is bad.
func (p *Peer) anyOne(packed []byte, bad func(evidence.Report) bool) bool {
	reports, err := evidence.Unpack(packed)
	return err != nil || len(reports) > 0 && bad(reports[p.kit.Random.IntN(len(reports))])
}

// termOn is term, for a message that came by a router: it must be the epoch's own.
func (p *Peer) termOn(router *post.Router, epoch uint64) *term {
	if t := p.term(epoch); t != nil && t.Router == router {
		return t
	}
	return nil
}

// drain takes the parcels that have ended at this peer.
func (p *Peer) drain() {
	for _, s := range p.seats {
		if s.router != nil {
			s.router.Drain(func(d post.Delivery) { p.takeDelivery(s, d) })
		}
	}
}

// forLaneEnd is true of messages that spend a share of their origin's. Were they
// taken off other members' lanes, one lying mate could spend it at every member.
func forLaneEnd(k wire.Kind) bool {
	switch k.(type) {
	case *wire.Message_Reports, *wire.Message_Tips, *wire.Message_Proofs, *wire.Message_Notice:
		return true
	}
	return false
}

// forLanesOnly is true of messages that are charged to their lane, or answered down it.
func forLanesOnly(k wire.Kind) bool {
	switch k.(type) {
	case *wire.Message_Notice, *wire.Message_Question, *wire.Message_Answer:
		return true
	}
	return false
}

func (p *Peer) takeDelivery(s *seat, d post.Delivery) {
	router := s.router
	k, err := wire.Decode(d.Message)
	if err != nil {
		router.Close(d.Flow)
	}
	if forLaneEnd(k) && router.At(router.Home.Committee, d.Flow.Lane) != router.Self || d.Flow.Direct && forLanesOnly(k) {
		return
	}
	switch m := k.(type) {
	case *wire.Message_Tips:
		if s.spotter != nil {
			s.spotter.TakeTips(d.Flow, m.Tips)
		}
	case *wire.Message_Share:
		p.keeper.TakeShare(router, d.Flow, m.Share)
	case *wire.Message_Reports:
		if t := p.termOn(router, m.Reports.Epoch); t != nil {
			t.member.TakeReports(d.Flow, m.Reports)
		}
	case *wire.Message_Receipts:
		if t := p.termOn(router, m.Receipts.Epoch); t != nil {
			t.outbox.TakeReceipts(d.Flow, m.Receipts)
		}
	case *wire.Message_Probe:
		if t := p.termOn(router, m.Probe.Epoch); t != nil {
			t.member.TakeProbe(d.Flow, m.Probe)
		}
	case *wire.Message_Missing:
		if t := p.termOn(router, m.Missing.Epoch); t != nil {
			t.outbox.TakeMissing(d.Flow, m.Missing)
		}
	case *wire.Message_Proofs:
		if e := p.termOn(router, m.Proofs.Epoch).editor(int(m.Proofs.Panel)); e != nil {
			e.TakeProofs(d.Flow, m.Proofs)
		}
	case *wire.Message_Notice:
		if f := p.termOn(router, m.Notice.Epoch).findings(); f != nil {
			f.TakeSent(d.Flow, m.Notice)
		}
	case *wire.Message_Vote:
		if e := p.termOn(router, m.Vote.Epoch).editor(int(m.Vote.Panel)); e != nil {
			e.TakeVote(d.Flow, m.Vote)
		}
	case *wire.Message_Question:
		if t := p.termOn(router, m.Question.Epoch); t != nil {
			t.inquiries.TakeQuestion(d.Flow, m.Question)
		}
	case *wire.Message_Answer:
		if t := p.termOn(router, m.Answer.Epoch); t != nil {
			t.inquiries.TakeAnswer(d.Flow, m.Answer)
		}
	}
}
