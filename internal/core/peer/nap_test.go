package peer_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

func TestABusyPeerSkipsOnlyTicksThatNothingWaitsFor(t *testing.T) {
	const nap = int(params.Nap / params.Tick)
	period := wire.Period{Version: 1, Epoch: 1}
	want := wire.Message{Kind: wire.Want, Period: period, Body: plane.Names{Names: []plane.Name{{1}}}.Pack()}
	news := gossip.Names(wire.Announce, gossip.Updates, period, []gossip.ID{{1}})
	for _, tc := range []struct {
		name          string
		mail          int // in each tick
		sent          wire.Message
		reply         wire.Kind
		slowestInTick int
	}{
		{"a want, with no mail", 0, want, wire.Bodies, 1},
		{"a want", 3, want, wire.Bodies, nap},
		{"a summary", 3, wire.Message{Kind: wire.Summary, Period: period, Body: []byte{byte(gossip.Updates), 1}}, wire.Inventory, 1},
		{"an update's name", 3, news, wire.Fetch, 1},
	} {
		t.Run(tc.name, func(t *testing.T) {
			slowest := 0
			for lead := 3 * 20; lead < 5*20; lead += 4 { // Over all of the time between two pulses.
				c := newCluster(seven)
				check(t, c.until(c.nodes, c.fresh))
				items, replied := 0, false
				tick := func() {
					for range tc.mail {
						items++
						check(t, c.observe(c.nodes[0], rulestest.Item(items)))
					}
					check(t, c.tick())
				}
				for range lead {
					tick()
				}
				c.watch = func(f flight) {
					_ = wire.Each(f.Bytes, func(m wire.Message) {
						replied = replied || f.from == 0 && f.To == 1 && m.Kind == tc.reply
					})
				}
				c.inject(1, 0, tc.sent)
				ticks := 0
				for ; !replied && ticks <= nap; ticks++ {
					tick()
				}
				slowest = max(slowest, ticks)
			}
			if slowest != tc.slowestInTick {
				t.Errorf("the slowest reply came in tick %d, not %d", slowest, tc.slowestInTick)
			}
		})
	}
}
