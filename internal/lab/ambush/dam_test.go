package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/peer"
	"tallyfold.org/tallyfold/internal/wire"
)

const flooders = peers / 3

// flood has each liar send true claims, the same ones, to every member of committee 0. It returns how many there were.
func (n *network) flood(d, crowding time.Duration, meanwhile func()) (sent int) {
	const perMember = 5
	layout := n.view(0).Layout
	for range d / peer.TickEvery {
		for seat, member := range layout.Members(0) {
			if member < flooders {
				continue
			}
			for range perMember {
				fake := n.item(evidence.Claim, 0)
				for liar := range roster.ID(flooders) {
					reports := &wire.Reports{Epoch: epoch, Reports: n.report(fake, liar).Pack(nil)}
					n.say(liar, member, n.parcel(liar, seat, member, &wire.Message_Reports{Reports: reports}))
					sent++
				}
			}
		}
		for id := range roster.ID(peers) {
			n.view(id).Crowding = crowding
		}
		meanwhile()
		n.tick()
	}
	return sent
}

func TestOnlyAMemberThatIsShortOfCPUHoldsBackAFlood(t *testing.T) {
	for name, crowding := range map[string]time.Duration{"with room": 0, "crowded": 20 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			member := n.view(0).Layout.Members(0)[0]
			tallied := func() int { return n.nodes[member].Status(n.now(member)).TalliedReports }
			n.flood(7*time.Second, crowding, func() {})
			n.run(n.view(0).BundleEvery() + time.Second)
			before := tallied()
			sent := n.flood(4*time.Second, crowding, func() {})
			n.run(n.view(0).BundleEvery() + time.Second)
			if taken := tallied() - before; crowding == 0 && taken != sent || crowding > 0 && taken > sent/3 {
				t.Errorf("the committee took %d claims of %d", taken, sent)
			}
		})
	}
}

// Four honest relays have so much mail that they are suspect too. A campaign reaches them and one small relay.
func TestLargeRelaysAreCountedBehindADam(t *testing.T) {
	const crowding = 20 * time.Millisecond
	n, large := start(t), span(peers-4, peers)
	n.dropTips()
	mail := func() {
		for _, relay := range large {
			for range 25 {
				_, _ = n.nodes[relay].Observe(n.now(relay), n.item(evidence.Claim, 0), nil) // It may push back.
			}
		}
	}
	n.flood(12*time.Second, crowding, mail)
	n.flood(2*time.Second, crowding, func() {})
	shared := n.item(evidence.Claim, 0)
	for _, relay := range large {
		n.deliver(shared, relay)
	}
	n.deliver(shared, flooders)
	member := n.view(0).Layout.Members(0)
	if v := n.view(member[len(member)-1]); !v.Flood.Blames(large[1:]...) {
		t.Fatalf("the relays are not behind a dam: flooded %v", v.Flood.Flooded())
	}
	n.flood(10*time.Second, crowding, func() {})
	n.await("their campaign to be counted", 20*time.Second, func() bool { return n.count(shared) == len(large)+1 })
}
