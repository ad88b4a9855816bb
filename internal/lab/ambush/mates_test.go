package ambush

import (
	"bytes"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// slip has a member fetch a bundle from a liar, who then does not answer for what is in it. It takes a tick.
func (n *network) slip(liar, member roster.ID, reports []byte) {
	b, err := bundle.Parse(reports)
	if err != nil {
		n.Fatal(err)
	}
	n.say(liar, member, &wire.Message_Offer{Offer: &wire.Offer{Epoch: epoch, Topic: wire.Topic_TOPIC_BUNDLES, Ids: b.Root[:len(pull.ID{})]}})
	n.tick()
	n.say(liar, member, &wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: epoch, Asked: true, Reports: reports}})
}

// A liar can give each member different junk. Were it passed on, each would store them all.
func TestJunkIsNotPassedOnAmongMates(t *testing.T) {
	for _, tc := range []struct {
		name    string
		repeats int
		news    func(*network, evidence.Item, roster.ID) evidence.Report
	}{
		{"a forgery", 0, (*network).forgery},
		{"a forgery among repeats", 500, (*network).forgery},
		{"one true report among repeats", 500, (*network).report},
	} {
		t.Run(tc.name, func(t *testing.T) {
			n := start(t)
			liar, member := n.view(0).Layout.At(0, 0), n.view(0).Layout.At(0, 1)
			old := n.deliver(n.item(evidence.Stamp, 0), liar).Pack(nil)
			n.run(8 * time.Second)
			passed := 0
			n.tap = func(_, _ roster.ID, k wire.Kind, size int) bool {
				if _, ok := k.(*wire.Message_Bundle); ok {
					passed += size
				}
				return true
			}
			for range 10 {
				n.slip(liar, member, tc.news(n, n.item(evidence.Stamp, 0), liar).Pack(bytes.Repeat(old, tc.repeats)))
			}
			if n.run(5 * time.Second); passed > 0 {
				t.Errorf("honest members sent each other %d bytes of it", passed)
			}
		})
	}
}

func TestATrueBundleGivenToOneMemberIsPassedOn(t *testing.T) {
	n := start(t)
	liar, member := n.view(0).Layout.At(0, 0), n.view(0).Layout.At(0, 1)
	n.slip(liar, member, n.report(n.item(evidence.Stamp, 0), liar).Pack(nil))
	n.awaitTallied(n.view(0).Layout.At(0, 2), 1, 10*time.Second)
}

// The liar makes listed items seem to grow, lets the member pass up its first turn,
// and keeps them growing. They were never sent, so they say nothing of the jury.
func TestForgedGrowthDoesNotMakeANodeRefuseMail(t *testing.T) {
	n := startWith(t, func(g *genesis.Genesis) { g.Epoch, g.Links = 5*time.Minute, peers-2 })
	view := n.view(0)
	liar, member := view.Layout.At(0, 0), view.Layout.At(0, 1)
	items := make([]evidence.Item, 12)
	for i := range items {
		items[i] = n.item(evidence.Stamp, 0)
		for holder := range roster.ID(view.Threshold) {
			n.deliver(items[i], holder)
		}
	}
	n.run(15 * time.Second)
	grow := func(holder roster.ID) {
		var forged []byte
		for _, item := range items {
			forged = n.forgery(item, holder).Pack(forged)
		}
		n.slip(liar, member, forged)
	}
	grow(10)
	n.run(view.BundleEvery()*3/2 + time.Duration(view.Layout.Size(jury.Draw(view).Desk()))*jury.SlotLength - 100*time.Millisecond)
	grow(11)
	n.run(4 * time.Second)
	grow(12)
	for range 12 {
		for range 10 {
			item := n.item(evidence.Stamp, 1)
			if _, err := n.nodes[member].Observe(n.now(member), item, n.report(item, member).Evidence); err != nil {
				t.Fatal(err)
			}
			n.tick()
		}
	}
}
