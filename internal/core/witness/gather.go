package witness

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// A gathering is a committee's votes for one head, at one of the members that its proposer has asked for them.
type gathering struct {
	// path is the one by which it was asked, and by which it answers.
	path int
	box  *box
	// asked says that the mates have been, and askedAt when.
	asked   bool
	askedAt time.Duration
	// sent is how many votes the proposer has been sent, and sendAt when it may have more, though some are missing.
	sent   int
	sendAt time.Duration
}

// gather sends the proposer a sum as soon as every mate that is heard has voted, and otherwise after waits that double.
// Each sum costs a check, and liars may vote one by one.
func (w *Witness) gather(now role.Moment, h *hearing, heard func(roster.ID) bool, checks *int) {
	g, members := h.gathering, w.seat.Rules.Layout.Members(w.seat.Committee())
	if !g.asked {
		g.asked, g.askedAt, g.sendAt = true, now.Mono, now.Mono+min(now.RoundTrip+2*now.Slow(params.Tick), params.HeadLife/3)
		w.out.Send(wire.Message{Kind: wire.Head, Period: h.Period, Body: h.proposed.Body}.ForEach(members)...)
	}
	awaited := func(id roster.ID) bool { return heard(id) && g.box.groups.Get(int(id)) == nil }
	if len(g.box.groups.Values) <= g.sent || now.Mono < g.sendAt && slices.ContainsFunc(members, awaited) {
		return
	}
	if sum, checked := g.box.count(checks, nil); checked && sum.Count() > g.sent {
		g.sent, g.sendAt = sum.Count(), min(2*now.Mono-g.askedAt, now.Mono+params.HeadLife/3)
		w.out.Send(Voted(h.name, sum).Along(g.path, w.seat.Self, h.Proposer))
	}
}

// TakeVotes takes a neighbour's own vote, or a committee's from along a path. It returns false if no honest peer would have sent them.
func (w *Witness) TakeVotes(from roster.ID, m wire.Message) (honest bool) {
	boxes, honest := w.boxesFor(from, m)
	// Sums can be added only if they share no voter. So each is of one group: a committee, or a single witness.
	sender, groupOf := from, func(id roster.ID) int { return int(id) }
	if m.Routed {
		sender, groupOf = m.Origin, w.committeeOf
	}
	stranger := func(id roster.ID) bool { return groupOf(id) != groupOf(sender) }
	for _, b := range boxes {
		if votes, areForIt := ReadVoted(m, b.head); areForIt {
			if !votes.Fit(b.witnesses) || slices.ContainsFunc(votes.All().Voters(b.witnesses), stranger) {
				return false
			}
			b.add(groupOf(sender), claim{votes, role.Offence{Kind: m.Kind, Link: from, Origin: m.Origin, Carried: m.Routed}})
		}
	}
	return honest
}

// boxesFor returns those that may take a message's votes, or false if no witness asks for votes by that way.
func (w *Witness) boxesFor(from roster.ID, m wire.Message) (boxes []*box, honest bool) {
	layout := w.seat.Rules.Layout
	if !m.Routed && !layout.Meshed() {
		if w.committeeOf(from) != w.seat.Committee() { // Its vote may be true, but the proposer would refuse a sum that had it.
			return nil, false
		}
		for _, h := range w.hearings {
			if h.gathering != nil {
				boxes = append(boxes, h.gathering.box)
			}
		}
		return boxes, true
	}
	// A liar on a path could otherwise cost a check in the name of every witness.
	if m.Routed && (layout.Meshed() || m.Origin != layout.At(w.committeeOf(m.Origin), m.Path)) {
		return nil, false
	}
	for _, b := range w.ballots {
		boxes = append(boxes, b.box)
	}
	return boxes, true
}

func (w *Witness) committeeOf(id roster.ID) int { return w.seat.Rules.Layout.PlaceOf(id).Committee }
