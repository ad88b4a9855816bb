package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

// A hypervisor pauses a machine. Its monotonic clock stands still meanwhile, and its wall clock is set as it resumes.
func TestAMachineThatIsResumedDeniesNothingThatWasListedMeanwhile(t *testing.T) {
	for _, pause := range []time.Duration{2500 * time.Millisecond, 24 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			w := newTown(t, 9, 20*time.Second)
			item, paused := w.claimAt(0), w.peers[0]
			w.pause(true, paused.id)
			w.deliver(item, 1, 2, 3, 4)
			if w.run(pause); w.count(item) == 0 {
				t.Fatal("setting up: the others list nothing")
			}
			paused.started, paused.unread = paused.started+pause, nil
			w.pause(false, paused.id)
			w.await("the listing", 10*time.Second, func() bool {
				said := w.verdicts(item, paused.id)
				if said[client.NotPopular] > 0 {
					t.Fatal("it denies an item that the others list")
				}
				return said[client.Popular] > 0
			})
		})
	}
}
