package prover_test

import (
	"math"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// A count rests on the lowest tickets. Forgeries with the highest follow half of the true reports, and no proof has any of them.
func TestForgedTicketsLowerNoCount(t *testing.T) {
	const holders, epoch = 300, 20
	network, item := rulestest.NewDistrustful(sigtest.Backend{}, holders, func(s *roster.Sizes) { s.Sample = 64 }), rulestest.Item(1)
	countWith := func(victims roster.ID) int {
		c := newCourt(t, network, epoch)
		for id := range roster.ID(holders) {
			c.keep(c.StampBy(int(id)%3, item, id, epoch))
		}
		for id := range victims {
			terms := evidence.Terms{Date: c.now.Wall, Ticket: math.MaxUint32}
			c.keep(evidence.Report{Item: item, Holder: id, Evidence: terms.Sign(network.Network, c.Key(0), evidence.Stamp, item.Fingerprint(), id)})
		}
		c.run(rulestest.Epoch)
		return c.list.Had(item, epoch)
	}
	if right, got := countWith(0), countWith(holders/2); got != right || 4*right < 3*holders {
		t.Errorf("the count of %d holders is %d, and %d with forgeries", holders, right, got)
	}
}

// One source stamps junk in the names of a campaign's holders, who have had other campaigns before.
func TestOneSourcesJunkTakesNoTurnFromACampaign(t *testing.T) {
	const epoch, holders, junkInATick = 20, 8, 200
	c, items := newCourt(t, rulestest.NewDistrustful(sigtest.Backend{}, 12), epoch), 0
	stamp := func(source func(roster.ID) int) evidence.Item {
		items++
		for id := range roster.ID(holders) {
			c.keep(c.StampBy(source(id), rulestest.Item(items), id, epoch))
		}
		return rulestest.Item(items)
	}
	for range 3 {
		campaign := stamp(func(id roster.ID) int { return int(id) % 2 })
		for range time.Second / params.Tick {
			for range junkInATick {
				stamp(func(roster.ID) int { return 2 })
			}
			c.run(params.Tick)
		}
		if c.list.Had(campaign, epoch) == 0 {
			t.Fatalf("after %v a campaign has waited for a second", c.now.Mono)
		}
	}
}
