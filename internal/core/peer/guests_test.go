package peer_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// Strangers who never read their answers pay only for their requests, and can keep the queue of gossip full.
func TestGuestsCannotCrowdANeighboursGossipOut(t *testing.T) {
	c := newCluster(seven)
	for range 60 {
		rulestest.Must(0, c.tick())
	}
	victim, period := c.nodes[0], wire.Period{Version: 1, Epoch: 1}
	request := gossip.Names(wire.Fetch, gossip.Updates, period, make([]gossip.ID, 250)).AppendTo(nil)
	for guest := params.FirstGuest; guest >= params.FirstGuest; guest++ {
		victim.LinkUp(c.now(victim), guest)
		for range 20 {
			rulestest.Must(0, victim.Receive(c.now(victim), guest, request))
		}
	}
	names := make([]gossip.ID, 100<<10/len(gossip.ID{})) // as after a long cut
	for i := range names {
		names[i] = gossip.ID{0xee, byte(i >> 8), byte(i)}
	}
	rulestest.Must(0, victim.Receive(c.now(victim), 1, gossip.Names(wire.Announce, gossip.Updates, period, names).AppendTo(nil)))

	asked := false
	for range 40 {
		for _, frame := range victim.Tick(c.now(victim)).Frames {
			_ = wire.Each(frame.Bytes, func(m wire.Message) {
				asked = asked || frame.To == 1 && m.Kind == wire.Fetch && slices.Contains(names, gossip.IDs(m)[0])
			})
		}
		c.wall = c.wall.Add(params.Tick)
	}
	if !asked {
		t.Error("the peer fetched nothing of what its neighbour announced")
	}
}
