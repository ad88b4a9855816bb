package peer

import (
	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/witness"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// This file joins a term's witness to the rest of the peer.

func (p *Peer) takeHeadBallot(t *term, in incoming) (work params.Work, honest bool) {
	switch {
	case t.witness == nil || len(in.Body) > witness.MaxBytes: // Paths between witnesses pass no other peer.
		return 0, false
	case in.Routed && in.To != p.self:
		return p.send(t, in.Message), true
	case in.Kind == wire.Head:
		return t.witness.TakeHead(p.now, in.from.Link, in.Message)
	}
	return 0, t.witness.TakeVotes(in.from.Link, in.Message)
}

func (p *Peer) tickWitness(t *term) {
	if t.witness == nil {
		return
	}
	out := t.witness.Tick(p.now, p.heard)
	p.send(t, out.Messages...)
	for _, head := range out.Certified {
		p.publish(t, head)
	}
	for _, liar := range out.Liars {
		p.ban(offence{wire.HeadVotes, liar.Link, liar.Origin})
	}
}

// announceClosing tells the next version's neighbours of a closing head at once. They can make no firm head without it.
func (p *Peer) announceClosing(verified rules.VerifiedUpdate) {
	u := verified.Update()
	if next := p.term(u.Version + 1); u.Jury == rules.ClosingHead && next != nil && next.seated() {
		m := gossip.Names(wire.Announce, gossip.Updates, u.Period, []gossip.ID{feed.NameOf(verified.Digest())})
		p.send(next, m.ForEach(next.seat.Router.Neighbours)...)
	}
}
