package peer_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// Version 2 drops most of version 1's members, and has one liar. It is at work.
// Those who were dropped, or whoever now has their keys, sign an item that nobody has received.
// The liar hands that update in, and so does one of them if it is still let in.
func TestFormerMembersCannotListAnything(t *testing.T) {
	t.Run("once their juries have retired", func(t *testing.T) { signAsFormerMembers(t, 6) })
	t.Run("while those still sit", func(t *testing.T) { signAsFormerMembers(t, 0) })
}

func signAsFormerMembers(t *testing.T, epochsLater uint64) {
	const change, stay = 2, 8
	first := rulestest.New(17, func(s *roster.Sizes) { s.CommitteeSize, s.Paths = 8, 8 })
	second := first.Next(change, func(d *roster.Draft) {
		for _, id := range first.Roster.IDs()[stay:] {
			check(t, d.Leave(id))
		}
		d.Sizes = roster.DefaultSizes(stay, 0, 0)
	})
	c := newCluster(first)
	for _, n := range c.nodes {
		check(t, n.AddRoster(second.Roster))
	}
	members := c.nodes[:stay]
	for c.wall.Before(first.Genesis.StartOf(change + epochsLater)) {
		check(t, c.tick())
	}
	check(t, c.until(members, c.fresh))

	entry := rules.Entry{Item: itemOf(1), Count: 1_000_000, CountedIn: first.Genesis.EpochAt(c.wall)}
	p := first.Proposal(c.wall, entry)
	jury, votes := first.Juries(p.Epoch)[0], map[int][]byte{}
	for rank, id := range jury.Jurors {
		if id >= stay {
			votes[rank] = first.Vote(id, p)
		}
	}
	certificate, _ := first.Certify(jury, votes)
	update := rules.Update{Proposal: p, Certificate: certificate}.Message()
	const liar, former = 1, stay
	if !members[0].up[liar] {
		t.Fatal("setting up: the liar has no link to peer 0")
	}
	c.inject(liar, 0, update)
	c.nodes[former].dials[0] = true // Peer 0 still lets it in, as a neighbour under version 1.
	if c.relink(); members[0].up[former] {
		c.inject(former, 0, update)
	}
	for range 100 {
		check(t, c.tick())
	}
	if e, listed := members[stay-1].List().Certified(entry.Item); listed {
		t.Errorf("in epoch %d, %d peers that left in epoch %d have listed a stamped item with %d holders; it has none", p.Epoch, len(votes), change, e.Count)
	}
	check(t, c.until(members, c.fresh))
}

// A version that spreads late drops a juror, whose vote completes an update. The peers that lack
// that version take the update, and the others refuse it. Heads must go on all the same.
func TestAnUpdateThatOnlySomeTookStopsNoHeads(t *testing.T) {
	t.Run("neither side is a majority", func(t *testing.T) {
		c, _ := disputeAnUpdate(t, 4, []int{8, 9, 10, 11})
		for range 400 {
			if check(t, c.tick()); !c.fresh(c.nodes[0]) {
				t.Fatalf("a peer that has every update is stale: %+v", c.nodes[0].Standing())
			}
		}
	})
	t.Run("most took it", func(t *testing.T) {
		c, entry := disputeAnUpdate(t, 8, []int{11})
		for range 100 {
			check(t, c.tick())
		}
		for _, n := range c.nodes[:11] {
			if !c.fresh(n) || !lists(entry.Item, entry.Count)(n) {
				t.Errorf("peer %d is stale, or lacks the entry: %+v", n.id, n.Standing())
			}
		}
	})
}

// Five of eleven are too few for a head. But with those who signed the update, they are most of its jury.
func TestJurorsWhoTookAnUpdateSecondIt(t *testing.T) {
	c, entry := disputeAnUpdate(t, 5, []int{11})
	check(t, c.until(c.nodes[:11], lists(entry.Item, entry.Count)))
}

// disputeAnUpdate has the first few of twelve peers take one that the rest refuse, and then runs for twelve seconds.
func disputeAnUpdate(t *testing.T, takers int, down []int) (*cluster, rules.Entry) {
	const dropped = 11
	first := rulestest.New(12)
	c := newCluster(first)
	check(t, c.until(c.nodes, c.fresh))
	epoch := first.Genesis.EpochAt(c.wall) + 1
	second := first.Next(epoch, func(d *roster.Draft) {
		check(t, d.Leave(dropped))
		d.Sizes = roster.DefaultSizes(dropped, 0, 0)
	})
	c.lose, c.cut = wire.Roster, down
	for c.wall.Before(first.Genesis.StartOf(epoch)) {
		check(t, c.tick())
	}
	c.relink()
	for _, n := range c.nodes[takers:] {
		check(t, n.AddRoster(second.Roster))
	}
	entry := rules.Entry{Item: itemOf(1), Count: 4, CountedIn: epoch}
	p := first.Proposal(c.wall, entry)
	jury, votes := first.Juries(epoch)[0], map[int][]byte{}
	for rank, id := range jury.Jurors {
		if int(id) > dropped-jury.Majority() {
			votes[rank] = first.Vote(id, p)
		}
	}
	certificate, _ := first.Certify(jury, votes)
	c.inject(1, 0, rules.Update{Proposal: p, Certificate: certificate}.Message())
	check(t, c.until(c.nodes[:takers], lists(entry.Item, entry.Count)))
	for _, n := range c.nodes[:takers] {
		check(t, n.AddRoster(second.Roster))
	}
	for range 240 {
		check(t, c.tick())
	}
	return c, entry
}
