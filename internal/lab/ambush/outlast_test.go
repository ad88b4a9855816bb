package ambush

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/peer"
	"tallyfold.org/tallyfold/internal/wire"
)

type heldMessage struct {
	from, to roster.ID
	encoded  []byte
}

// cutOff cuts one peer off for a time. Patient links deliver all at the heal; others go down after 4 s and come up again.
func (n *network) cutOff(victim roster.ID, d time.Duration, patient bool) {
	var held []heldMessage
	tap := n.tap
	n.tap = func(from, to roster.ID, k wire.Kind, size int) bool {
		if !tap(from, to, k, size) {
			return false
		}
		if from != victim && to != victim {
			return true
		}
		held = append(held, heldMessage{from, to, wire.Encode(k)})
		return false
	}
	links := func(do func(a, b roster.ID)) {
		for id := range roster.ID(peers) {
			if id != victim && !patient {
				do(id, victim)
				do(victim, id)
			}
		}
	}
	n.run(4 * time.Second)
	links(func(a, b roster.ID) { n.nodes[a].LinkDown(n.now(a), b) })
	n.run(d - 4*time.Second)
	links(func(a, b roster.ID) { n.nodes[a].LinkUp(n.now(a), b) })
	n.tap = tap
	for _, m := range held {
		if patient {
			_ = n.nodes[m.to].Receive(n.now(m.to), m.from, wire.Append(nil, m.encoded))
		}
	}
}

func TestAMemberCutOffWhileCatchingUpGetsEverything(t *testing.T) {
	for _, patient := range []bool{false, true} {
		for _, d := range []time.Duration{8 * time.Second, 12 * time.Second, 18 * time.Second} {
			t.Run(fmt.Sprint("patient=", patient, d), func(t *testing.T) {
				n := startWith(t, func(g *genesis.Genesis) { g.Epoch = 5 * time.Minute })
				layout := n.view(0).Layout
				wiped, mate, holder := layout.At(0, 2), layout.At(0, 3), layout.At(1, 1)
				for range 20 {
					n.deliver(n.item(evidence.Stamp, 0), holder)
				}
				n.run(8 * time.Second)
				n.boot(wiped)
				offers := 0
				n.tap = func(from, to roster.ID, k wire.Kind, _ int) bool {
					if from == holder { // The sender is gone, as in the audit.
						return false
					}
					if o, ok := k.(*wire.Message_Offer); ok && to == wiped && o.Offer.Topic == wire.Topic_TOPIC_BUNDLES {
						offers++
					}
					return true
				}
				n.await("offers", time.Second, func() bool { return offers >= len(n.mates(mate)) })
				n.cutOff(wiped, d, patient)
				for range 3 {
					n.run(20 * time.Second)
					s, m := n.nodes[wiped].Status(n.now(wiped)), n.nodes[mate].Status(n.now(mate))
					if !s.CatchingUp && s.TalliedReports < m.TalliedReports {
						t.Errorf("at %v: caught up, stale=%v, with %d reports; a mate has %d", n.elapsed, n.stale(wiped), s.TalliedReports, m.TalliedReports)
					}
				}
			})
		}
	}
}

// The holder's own lane is down, so it has learnt one that goes through a mate. Then the member at the end of that dies.
func TestAReportIsSentAgainWhenTheFarEndOfItsLaneDies(t *testing.T) {
	n := start(t)
	layout := n.view(0).Layout
	holder, dead := layout.At(1, 2), map[roster.ID]bool{}
	kill := func(victim roster.ID) {
		dead[victim] = true
		for id := range roster.ID(peers) {
			n.nodes[id].LinkDown(n.now(id), victim)
			n.nodes[victim].LinkDown(n.now(victim), id)
		}
	}
	var ends []roster.ID
	n.tap = func(from, to roster.ID, k wire.Kind, _ int) bool {
		if p, ok := k.(*wire.Message_Parcel); ok && roster.ID(p.Parcel.Origin) == holder && to == layout.At(0, int(p.Parcel.Lane)) {
			if m, _ := wire.Decode(p.Parcel.Message); m != nil && !dead[to] {
				if _, ok := m.(*wire.Message_Reports); ok {
					ends = append(ends, to)
				}
			}
		}
		return !dead[from] && !dead[to]
	}
	kill(layout.At(0, 2))
	first := n.item(evidence.Stamp, 0)
	n.deliver(first, holder)
	n.await("receipts", 10*time.Second, func() bool {
		r, _ := n.nodes[holder].Report(first, epoch)
		return r.State == peer.Saved
	})
	ends = nil
	n.deliver(n.item(evidence.Stamp, 0), holder)
	n.await("the next report", 3*time.Second, func() bool { return len(ends) == 1 })
	kill(ends[0])
	n.await("another try", 3*time.Second, func() bool { return len(ends) > 1 })
}
