package peer_test

import (
	"encoding/binary"
	"testing"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// A tick of a peer among 1,000, in which three mates each have it carry a probe to 40 committees.
func BenchmarkCarryingProbes(b *testing.B) {
	net := rulestest.New(1000)
	c := &cluster{net: net, wall: rulestest.Start}
	c.add(net.Key(0), []*roster.Roster{net.Roster})
	n, router := c.nodes[0], route.NewRouter(net.Layout, 0)
	frames := map[roster.ID][]byte{}
	for _, mate := range router.Mates[:3] {
		for committee := range 40 {
			probe := wire.Message{Kind: wire.Probe, Period: net.Period(1), Body: make([]byte, 16)}
			frames[mate] = probe.Along(router.Place.Seat, mate, net.Layout.At(committee, router.Place.Seat)).AppendTo(frames[mate])
		}
	}
	for _, id := range router.Neighbours {
		n.LinkUp(c.now(n), id)
	}
	sent := 0
	for tick := 0; b.Loop(); tick++ {
		c.wall = c.wall.Add(peer.TickEvery)
		if tick%20 == 0 {
			body := append(binary.AppendUvarint([]byte{1}, uint64(c.now(n).Mono.Milliseconds())), 0, 0)
			echo := wire.Message{Kind: wire.Heartbeat, Body: body}.AppendTo(nil)
			for _, id := range router.Neighbours {
				check(b, n.Receive(c.now(n), id, echo))
			}
		}
		for mate, frame := range frames {
			if err := n.Receive(c.now(n), mate, frame); err != nil {
				b.Fatal(err)
			}
		}
		for _, f := range n.Tick(c.now(n)).Frames {
			sent += len(f.Bytes)
		}
	}
	b.ReportMetric(float64(sent)/float64(b.N), "sent-B/op")
}
