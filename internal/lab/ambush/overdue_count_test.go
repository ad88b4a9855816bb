package ambush

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Full machines stretch the time between an item's reviews. Its deadline runs meanwhile.
func TestALateListingLeavesItsCountOverdue(t *testing.T) {
	for stall := 10 * time.Second; stall < 24*time.Second; stall += time.Second {
		t.Run(fmt.Sprint(stall), func(t *testing.T) {
			a := newArena(t, 12, 10*time.Second)
			for _, p := range a.peers {
				p.tickEvery = 250 * time.Millisecond
			}
			item, up := a.item(evidence.Stamp), a.honest[:len(a.peers)/2]
			count := func() int { return a.peers[up[0]].List().Covered(item, 1) }
			a.kill(a.honest[len(up):]...)
			a.run(5 * time.Second)
			a.Tap(a.voteForAllBut(item))
			a.deliver(item, up...)
			deadline := a.elapsed + 2*a.Genesis.Epoch
			a.run(stall)
			a.LiftAll()
			a.await("the listing", 3*a.Genesis.Epoch, func() bool { return count() > 0 })
			a.Tap(a.voteForAllBut(item))
			a.during(2*a.Genesis.Epoch, func() {
				if a.elapsed >= deadline && 4*count() < 3*len(up) && a.countStale(up...) < len(up) {
					t.Fatalf("%v past the deadline the count is %d, and %d peers are stale", a.elapsed-deadline, count(), a.countStale(up...))
				}
			})
		})
	}
}
