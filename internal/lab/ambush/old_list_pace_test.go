package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// Full machines vote for no pulse until they have sent what they took in a general outage. So the list is old for as long as that takes.
func TestAListThatWaitsForTheArrearsDoesNotSlowThem(t *testing.T) {
	w := newTown(t, 5, 5*time.Second)
	for _, p := range w.peers {
		p.tickEvery = 300 * time.Millisecond
	}
	w.parted = func(a, b roster.ID) bool { return a != b }
	w.relink()
	w.pileUp(w.Roster.IDs()...)
	w.run(5 * w.Genesis.Epoch)
	w.parted = nil
	w.relink()
	w.await("the arrears to go", 3*time.Minute, func() bool { return w.status(0).PendingReports == 0 && !w.stale(0) })
}
