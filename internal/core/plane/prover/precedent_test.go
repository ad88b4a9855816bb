package prover_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane/prover"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// A plan asks the list once for each epoch whose rows it goes through.
type askedList struct {
	*list.List
	asked int
}

func (l *askedList) Covered(item evidence.Item, countedIn uint64) int {
	l.asked++
	return l.List.Covered(item, countedIn)
}

// pastCampaign has nine holders get stamps in each of many epochs. source gives a holder's, and 3 is none of the network's.
func pastCampaign(t testing.TB, epochs uint64, source func(roster.ID) int) (*court, *askedList) {
	network := rulestest.NewDistrustful(sigtest.Backend{}, 9, func(s *roster.Sizes) { s.Window.Seconds = 2000 * int(rulestest.Epoch/time.Second) })
	c := newCourt(t, network, epochs+10)
	for epoch := range epochs {
		for holder := range roster.ID(9) {
			r := c.StampBy(source(holder)%3, rulestest.Item(1), holder, 1+epoch)
			r.Evidence[0] = byte(source(holder))
			c.shelves.Append(1+epoch, shelf.Entry{Report: r, Kept: true})
		}
	}
	asked := &askedList{List: c.list}
	c.prover = prover.New(role.Seat{Rules: c.Version, Router: route.NewRouter(c.Layout, 0), Key: c.Key(0)}, c.shelves, c.Truths, asked)
	c.prover.InForce = true
	return c, asked
}

func TestAPastCampaignIsNotGoneThroughForEachOfItsEpochs(t *testing.T) {
	for name, tc := range map[string]struct {
		source func(roster.ID) int
		listed int
	}{
		"its stamps are of one source": {func(roster.ID) int { return 0 }, 0},
		"four holders are in no proof": {func(id roster.ID) int { return []int{0, 1, 0, 1, 0, 3, 3, 3, 3}[id] }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			const epochs = 500
			c, l := pastCampaign(t, epochs, tc.source)
			if c.run(rulestest.Epoch); c.list.Len() != tc.listed || l.asked > epochs/5 {
				t.Errorf("%d items are listed, after %d plans", c.list.Len(), l.asked)
			}
		})
	}
}

func BenchmarkSweepOfAPastCampaign(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		c, _ := pastCampaign(b, 1300, func(roster.ID) int { return 0 })
		b.StartTimer()
		c.run(params.Tick)
	}
}
