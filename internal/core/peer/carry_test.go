package peer_test

import (
	"encoding/binary"
	"testing"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

func TestAFalseProofPastItsFirstCarrierClosesOnlyItsOwnWay(t *testing.T) {
	net := rulestest.New(45, func(s *roster.Sizes) { s.CommitteeSize, s.Hops, s.Links = 5, 2, 1 })
	juror := net.Juries(1)[0].Jurors[0]
	router := route.NewRouter(net.Layout, juror)
	provers, carrier := map[roster.ID][]roster.ID{}, juror
	for committee := range net.Layout.Committees() {
		way := route.Way(nil, net.Layout, wire.Message{}.Along(router.Place.Seat, net.Layout.At(committee, router.Place.Seat), juror))
		if len(way) == 3 {
			if provers[way[1]] = append(provers[way[1]], way[0]); len(provers[way[1]]) == 2 {
				carrier = way[1]
			}
		}
	}
	c := newCluster(net)
	check(t, c.until(c.nodes, c.fresh))
	prove := func(prover roster.ID, proof rules.Proof) {
		c.inject(prover, carrier, net.Message(proof, 1).Along(router.Place.Seat, prover, juror))
		for range 4 {
			check(t, c.tick())
		}
	}
	for i := range 3 {
		forged := net.Proof(itemOf(i), 4, 1)
		forged.Reports[3] = rulestest.Forged(forged.Reports[3])
		prove(provers[carrier][0], forged)
	}
	if n := c.nodes[juror]; n.Status(c.now(n)).Counters["bans"] != 1 {
		t.Errorf("of three forgeries the juror should find one, and found %d", n.Status(c.now(n)).Counters["bans"])
	}
	prove(provers[carrier][1], net.Proof(itemOf(0), 4, 1))
	check(t, c.until(c.nodes, lists(itemOf(0), 4)))
}

// A tick of a peer among 1,000, in which three mates each have it carry a receipt to 40 committees.
func BenchmarkCarrying(b *testing.B) {
	net := rulestest.New(1000)
	c := &cluster{net: net, wall: rulestest.Start}
	c.add(net.Key(0), []*roster.Roster{net.Roster})
	n, router := c.nodes[0], route.NewRouter(net.Layout, 0)
	frames := map[roster.ID][]byte{}
	for _, mate := range router.Mates[:3] {
		for committee := range 40 {
			receipt := wire.Message{Kind: wire.Receipt, Period: net.Period(1), Body: make([]byte, 16)}
			frames[mate] = receipt.Along(router.Place.Seat, mate, net.Layout.At(committee, router.Place.Seat)).AppendTo(frames[mate])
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
