package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Five liars of 34 peers close their links to one relay for a second in every four, and do nothing else.
// The relay has 200 messages a second. The first try of one report is lost, which a retry should mend.
func TestFlappingLinksStopNoRetries(t *testing.T) {
	for name, flaps := range map[string]bool{"control": false, "flapping": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 34, time.Minute)
			item, home := w.claimAt(0), w.Layout.Members(0)
			holders := w.others(5, home)
			relay, liars := holders[0], w.others(5, home, holders)
			w.parted = func(a, b roster.ID) bool {
				return flaps && a == relay && slices.Contains(liars, b) && w.elapsed%(4*time.Second) < time.Second
			}
			w.acts = func() {
				for i := range 10 {
					w.deliver(w.claimAt(i%w.Layout.Committees()), relay)
				}
				if w.elapsed%time.Second == 0 {
					w.relink()
				}
			}
			w.run(time.Minute)
			began := w.elapsed
			retries := w.Watch(scene.Retries, scene.From(relay)).MayBeIdle()
			lost := w.Drop(scene.Reports, scene.From(relay), scene.Naming(item))
			w.deliver(item, holders[:4]...)
			w.run(time.Second)
			lost.Lift()
			w.wantListed(item, holders[4], 4)
			t.Logf("in %v the relay sent %d retries; stale: %v",
				w.elapsed-began, retries.Count, w.stale(relay))
		})
	}
}
