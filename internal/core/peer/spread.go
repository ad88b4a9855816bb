package peer

// This file passes updates on. From a root committee they are pushed along every path, and liars cut branches off those trees.
// A peer on such a branch hears of an update from a mate, and fetches it. It then has that mate push it the jury's next ones, until one comes too late.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// A graft is a neighbour to which this peer pushes one jury's updates, or firm heads, besides its children.
type graft struct {
	peer roster.ID
	jury int
}

// publish gives an update that this peer has made to the committee that it spreads from, and to the other proposers, who are waiting for it.
func (p *Peer) publish(t *term, verified rules.VerifiedUpdate) {
	u := verified.Update()
	if u.Jury == rules.HandoverHead {
		p.acceptProof(verified)
		return
	}
	m, root := u.Message(), t.rules.Root(verified.Signers(), u.Proposal)
	for rank, id := range verified.Signers().Jurors {
		if id != p.self && (t.rules.Layout.PlaceOf(id).Committee == root || rank < params.Proposers) {
			p.push(id, m, verified)
		}
	}
	p.accept(t, verified, true)
}

// push sends an update's message, or only its name if it is long and the link is full. A line serves its links equally,
// so one link would bring it late, and by then another would be bringing it too.
func (p *Peer) push(to roster.ID, m wire.Message, verified rules.VerifiedUpdate) {
	if len(m.Body) > params.LongBytes && p.links.LatelyFull(to) {
		m = announcementOf(verified)
	}
	p.links.Send(to, m)
}

func announcementOf(u rules.VerifiedUpdate) wire.Message {
	return gossip.Names(wire.Announce, gossip.Updates, u.Name().Period, []gossip.ID{feed.NameOf(u.Digest())})
}

// spread passes on a recent update. If it was fetched, the peer's children have fetched it too.
func (p *Peer) spread(t *term, verified rules.VerifiedUpdate, toChildren bool) {
	u := verified.Update()
	var to []roster.ID
	if toChildren {
		to = t.seat.Router.Children(t.rules.Root(verified.Signers(), u.Proposal))
	}
	for _, g := range t.grafts {
		if g.jury == u.Jury && !slices.Contains(to, g.peer) {
			to = append(to, g.peer)
		}
	}
	if to != nil {
		m := u.Message()
		for _, id := range to {
			p.push(id, m, verified)
		}
	}
	p.send(t, p.feed.Updates.Tell(u.Period, t.seat.Router.Mates)...)
}

// takeListGossip answers a neighbour's message about updates.
func (p *Peer) takeListGossip(in incoming) params.Work {
	from, t := in.from.Link, p.term(in.Version)
	if in.Kind == wire.Fetch && len(in.Body) == 3 && t != nil && t.seated() && t.seat.Router.IsNeighbour(from) {
		g := graft{from, int(in.Body[1])}
		t.grafts = slices.DeleteFunc(t.grafts, func(other graft) bool { return other == g })
		if in.Body[2] == beginGraft && (g.jury <= t.seat.Sizes().Juries || g.jury == rules.FirmHead) {
			t.grafts = append(t.grafts, g)
		}
	}
	return p.feed.Updates.Work(in.Message) + p.send(nil, p.feed.Updates.Handle(p.now.Mono, from, in.Message)...)
}

// In place of names, a Fetch may have a jury and one of these.
const endGraft, beginGraft = 0, 1

func grafting(u rules.Update, what byte) wire.Message {
	return wire.Message{Kind: wire.Fetch, Period: u.Period, Body: []byte{byte(gossip.Updates), byte(u.Jury), what}, Lazy: what == endGraft}
}

// graftOn is for an update that had to be fetched. A peer has one stock for each jury, so however late it is, it is pushed one more copy at most.
func (p *Peer) graftOn(t *term, from roster.ID, u rules.Update) {
	if p.now.Wall.Sub(u.Time) < params.Fresh/2 && !p.feed.Standing.Gaps && !p.feed.Updates.Narrow {
		p.prune(t.stocks[u.Jury], u)
		t.stocks[u.Jury] = from
		p.links.Send(from, grafting(u, beginGraft))
	}
}

// prune is for an update that had come already.
func (p *Peer) prune(from roster.ID, u rules.Update) {
	if t := p.term(u.Version); t != nil {
		if stock, has := t.stocks[u.Jury]; has && stock == from {
			delete(t.stocks, u.Jury)
			p.links.Send(from, grafting(u, endGraft))
		}
	}
}
