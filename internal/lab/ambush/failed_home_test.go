package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// The home fails, but for one liar: the member that made the early holder's receipt. It sends that receipt again and again.
func TestOneLiarCannotHideAFailedHome(t *testing.T) {
	for name, replays := range map[string]bool{"control": false, "replayed": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 64, 20*time.Second)
			item, home := w.claimAt(0), w.Layout.Members(0)
			holders := w.others(5, home)
			receipt := w.first(scene.Receipts)
			w.save(item, holders[0])
			w.run(time.Second)
			liar := receipt.Origin
			w.kill(slices.DeleteFunc(home, func(id roster.ID) bool { return id == liar })...)
			w.Drop(scene.Routed, scene.To(liar)).MayBeIdle()
			w.keepFrom(item, liar).MayBeIdle()
			w.acts = func() {
				if replays && w.elapsed%time.Second == 0 {
					w.say(liar, *receipt, holders[0])
				}
			}
			w.save(item, holders[1:4]...)
			w.wantListed(item, holders[4], 4)
		})
	}
}

// No peer lies. One holder once had three timeouts from a committee, which has long been well again.
// When another committee fails, that holder skips the first as a fallback, and the other holders do not.
func TestHoldersMeetAtOneFallback(t *testing.T) {
	for name, outage := range map[string]bool{"control": false, "after an outage": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 64, 20*time.Second)
			item := w.claimAt(0)
			first := w.Assign(item).Committee(1)
			home, fallback := w.Layout.Members(0), w.Layout.Members(first)
			holders := w.others(5, home, fallback)
			if outage {
				w.kill(fallback...)
				for range 3 {
					w.deliver(w.claimAt(first), holders[0])
				}
				w.run(5 * w.Genesis.Epoch)
				w.restart(fallback...)
			}
			w.run(3 * w.Genesis.Epoch)
			w.kill(home...)
			w.save(item, holders[:4]...)
			w.wantListed(item, holders[4], 4)
		})
	}
}
