package peer_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// One liar offers a peer that has restarted a long list of updates, and serves each in time.
// They are all one update, which the peer has, under names that differ in their last byte.
func TestOneLiarCannotKeepARestartedPeerWaiting(t *testing.T) {
	const liar = 6
	a := newAmbush(t, seven, liar)
	victim := a.honest[0]
	var update wire.Message
	a.hears = func(_, _ roster.ID, m wire.Message) bool {
		if m.Kind == wire.Update {
			update = m
		}
		return false
	}
	a.within(time.Minute, func() bool { return update.Body != nil })
	name := feed.NameOf(rulestest.Must(rules.ReadUpdate(update)).Digest())
	name[len(name)-1]++
	names := make([]gossip.ID, 1<<13)
	for i := range names {
		names[i] = name
	}

	a.start(victim)
	a.hears = func(from, _ roster.ID, m wire.Message) bool {
		switch {
		case from != victim.id || gossip.TopicOf(m) != gossip.Updates:
		case m.Kind == wire.Summary:
			a.inject(liar, from, gossip.Names(wire.Announce, gossip.Updates, update.Period, names))
		case m.Kind == wire.Fetch:
			a.inject(liar, from, update)
			a.inject(liar, from, gossip.Names(wire.Announce, gossip.Updates, update.Period, names[:128]))
		}
		return false
	}
	if !a.within(time.Minute, func() bool { return a.fresh(victim) }) {
		t.Errorf("the peer is still stale: %s", victim.Standing().Stale(a.now(victim)))
	}
}

// A peer whose neighbours have mostly lost their lists too still waits for the one that has not, however long its list is.
func TestAWipedMajorityWaitsForTheWholeList(t *testing.T) {
	const items = 2000
	a := newAmbush(t, seven)
	keeper, wiped := a.nodes[0], a.nodes[1:]
	for item := range items {
		update := seven.Update(seven.Proposal(a.wall, rules.Entry{Item: itemOf(item), Count: 4, CountedIn: 1}))
		a.inject(1, keeper.id, update.Update().Message())
	}
	a.within(time.Minute, func() bool { return keeper.List().Len() == items })
	for _, n := range wiped {
		n.log = &rulestest.Log{}
		a.start(n)
	}
	for _, n := range wiped {
		if !a.within(time.Minute, func() bool { return a.fresh(n) }) || n.List().Len() != items {
			t.Errorf("peer %d lists %d items of %d, and its standing is %+v", n.id, n.List().Len(), items, n.Standing())
		}
	}
}

// Six of seven peers lose their disks. One of them never hears from the seventh, so it is soon level with
// five neighbours that have nothing. The seventh is two seconds late in serving those.
func TestAWipedPeerWaitsForNeighboursThatAreCatchingUpToo(t *testing.T) {
	a := newAmbush(t, seven)
	keeper, victim, item := a.nodes[0], a.nodes[1], itemOf(1)
	update := seven.Update(seven.Proposal(a.wall, rules.Entry{Item: item, Count: 4, CountedIn: 1}))
	a.inject(1, keeper.id, update.Update().Message())
	a.within(time.Minute, func() bool { return lists(item, 4)(keeper) })
	for _, n := range a.nodes[1:] {
		n.log = &rulestest.Log{}
		a.start(n)
	}
	served := a.wall.Add(2 * time.Second)
	var late []flight
	fresh := a.within(time.Minute, func() bool {
		a.flying = slices.DeleteFunc(a.flying, func(f flight) bool {
			if f.from == keeper.id && f.To != victim.id {
				late = append(late, f)
			}
			return f.from == keeper.id
		})
		if a.wall.After(served) {
			a.flying, late = append(a.flying, late...), nil
		}
		return a.fresh(victim)
	})
	if !fresh || !lists(item, 4)(victim) {
		t.Errorf("the peer lists %d items of 1, and its standing is %+v", victim.List().Len(), victim.Standing())
	}
}
