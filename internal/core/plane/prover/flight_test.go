package prover_test

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// newFullCourt returns one whose machine is full.
func newFullCourt(t *testing.T, n *rulestest.Network) *court {
	c := newCourt(t, n, 5)
	c.now.Time, c.now.Pressed, c.now.Crowded = c.now.Add(10*time.Second), true, true
	return c
}

// campaign has four of some peers, from the first on. Its number is its date, in milliseconds into the epoch.
func (c *court) campaign(number, first, peers int) []evidence.Report {
	date := c.Genesis.StartOf(5).Add(time.Duration(number) * time.Millisecond)
	return lo.Map(rand.New(rand.NewPCG(uint64(number), 0)).Perm(peers)[:4], func(holder, _ int) evidence.Report {
		return c.ReportAt(rulestest.ItemOf(evidence.Claim, number), roster.ID(first+holder), date)
	})
}

// sent returns the proofs of some time, which no jury hears.
func (c *court) sent(span time.Duration) map[evidence.Item]rules.Entry {
	entries := map[evidence.Item]rules.Entry{}
	for range span / params.Tick {
		c.now.Time = c.now.Add(params.Tick)
		for _, m := range c.prover.Tick(c.now, c.Juries) {
			if m.Kind == wire.Proof {
				e := c.EntryOf(rulestest.Must(c.ReadProof(m)))
				entries[e.Item] = e
			}
		}
	}
	return entries
}

func TestFullMachinesSendTheSameFewOfABacklog(t *testing.T) {
	const backlog = 900 // A tick reviews that many.
	network := rulestest.New(7)
	var firsts []map[evidence.Item]rules.Entry
	for seed := range uint64(2) {
		c := newFullCourt(t, network)
		for _, number := range rand.New(rand.NewPCG(seed, 0)).Perm(backlog) {
			c.keep(c.campaign(number, 0, 7)...)
		}
		c.now.Slowdown = 0.5
		first := c.sent(2 * time.Second)
		if len(first) < 100 || len(first) > rules.MaxEntries {
			t.Fatalf("%d of %d proofs were sent before any was listed", len(first), backlog)
		}
		firsts = append(firsts, first)

		c.list.Add(lo.Values(first)...)
		c.prover.TakeUpdate(c.Update(c.Proposal(c.now.Wall, lo.Values(first)...)))
		if next := c.sent(time.Second); len(next) <= len(first) {
			t.Errorf("%d listings made room for %d proofs", len(first), len(next))
		}
		if c.run(rulestest.Epoch); c.list.Len() != backlog {
			t.Errorf("%d of %d were listed in the end", c.list.Len(), backlog)
		}
	}
	if !maps.Equal(firsts[0], firsts[1]) {
		t.Error("keepers that had the reports in different orders began with different items")
	}
}

// Four liars of twelve have up to four times the campaigns of the others, and the jury lists none of theirs.
func TestJunkThatIsNeverListedHoldsUpNoOtherProof(t *testing.T) {
	const perSecond = 20
	for _, times := range []int{1, 2, 4} {
		c, number := newFullCourt(t, rulestest.New(12, func(s *roster.Sizes) { s.CommitteeSize = 12 })), 0
		for second := range 20 {
			for range perSecond * times {
				number++
				c.keep(c.campaign(number, 8, 4)...)
			}
			var real []evidence.Item
			for range perSecond {
				number++
				real = append(real, rulestest.ItemOf(evidence.Claim, number))
				c.keep(c.campaign(number, 0, 8)...)
			}
			sent := lo.Values(lo.PickByKeys(c.sent(time.Second), real))
			if len(sent) < perSecond {
				t.Fatalf("%d times the junk: in second %d only %d of %d real items were proved", times, second, len(sent), perSecond)
			}
			c.list.Add(sent...)
			c.prover.TakeUpdate(c.Update(c.Proposal(c.now.Wall, sent...)))
		}
	}
}
