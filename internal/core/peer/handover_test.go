package peer_test

import (
	"fmt"
	"testing"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// Peers 0 and 1 report an item in epoch 1, are told that it is saved, and are then cut off. Peers 2 and 3 report it
// in epoch 2, in which the saved reports still count. A listing takes four. It is run with no new roster, and with one that brings only a new seed.
func TestASavedReportCountsAcrossARosterChange(t *testing.T) {
	for _, reseed := range []bool{false, true} {
		t.Run(fmt.Sprint("reseed=", reseed), func(t *testing.T) { countsAcross(t, seven, itemOf(1), reseed) })
	}
}

// A drawn claim is false under the new seed, so the old committee cannot hand it over.
func TestASavedDrawnClaimCountsAcrossARosterChange(t *testing.T) {
	drawn := rulestest.New(7, func(s *roster.Sizes) { s.CommitteeSize, s.Paths, s.JurySize, s.Need, s.Sample = 7, 4, 7, 4, 6 })
	if !drawn.DrawsTickets() {
		t.Fatal("setting up: the claims are not drawn")
	}
	countsAcross(t, drawn, rulestest.ItemOf(evidence.Claim, 1), true)
}

func countsAcross(t *testing.T, net *rulestest.Network, item evidence.Item, reseed bool) {
	c := newCluster(net)
	early, rest := c.nodes[:2], c.nodes[2:]
	check(t, c.until(c.nodes, c.fresh))
	if reseed {
		for _, n := range c.nodes {
			check(t, n.AddRoster(net.Next(2).Roster))
		}
	}
	for _, n := range early {
		check(t, c.observe(n, item))
	}
	check(t, c.until(early, func(n *node) bool { r, _ := n.Report(item, 1); return r.State == peer.Saved }))
	c.cut = []int{0, 1}
	c.relink()
	check(t, c.until(rest, func(n *node) bool { return n.Standing().Epoch == 2 && c.fresh(n) }))
	for _, n := range rest[:2] {
		check(t, c.observe(n, item))
	}
	unlisted := c.until(rest, lists(item, 4))

	asker := rest[4]
	_, err := asker.AskTally(c.now(asker), item, 2)
	check(t, err)
	check(t, c.until(rest[4:], func(n *node) bool { return len(n.tallies) > 0 }))
	if tally := asker.tallies[0]; unlisted != nil || !tally.Majority || tally.Count != 4 {
		t.Errorf("four reports are saved for epoch 2. Listed: %v. The tally has %d holders, and a signed count of %d (majority: %v)", unlisted == nil, len(tally.Reports), tally.Count, tally.Majority)
	}
}

// Peer 0's claim came in epoch 1, and waited until a new version was in force.
func TestAClaimThatWaitedCountsAcrossARosterChange(t *testing.T) {
	drawn := rulestest.New(7, func(s *roster.Sizes) { s.CommitteeSize, s.Paths, s.JurySize, s.Need, s.Sample = 7, 4, 7, 4, 6 })
	for _, net := range []*rulestest.Network{seven, drawn} {
		c, item := newCluster(net), rulestest.ItemOf(evidence.Claim, 1)
		check(t, c.until(c.nodes, c.fresh))
		for _, n := range c.nodes {
			check(t, n.AddRoster(net.Next(2).Roster))
		}
		check(t, c.until(c.nodes, func(n *node) bool { return n.Standing().Epoch == 2 && c.fresh(n) }))
		late := c.nodes[0]
		if epoch, err := late.ObserveLate(c.now(late), item, nil, rulestest.Epoch); epoch != 2 || err != nil {
			t.Fatalf("it counts from epoch %d: %v", epoch, err)
		}
		for _, n := range c.nodes[1:4] {
			check(t, c.observe(n, item))
		}
		check(t, c.until(c.nodes, lists(item, 4)))
		if r, _ := late.Report(item, 2); r.Epoch != 1 {
			t.Errorf("it came in epoch 1, and is dated in epoch %d", r.Epoch)
		}
	}
}
