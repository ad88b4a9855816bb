package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
)

// crashWithAClock has a holder start after six epochs, take a claim, and crash before it has compared its clock. It reboots with a true one.
func crashWithAClock(t *testing.T, ahead time.Duration) {
	const holder = 0
	w := newTown(t, 7, 20*time.Second)
	w.runIntoEpoch(2)
	w.kill(holder)
	w.runIntoEpoch(8)
	item := w.claimAt(0)
	w.peers[holder].ahead = ahead
	w.restart(holder)
	w.deliver(item, holder)
	w.peers[holder].log.Sync()
	w.peers[holder].ahead, w.peers[holder].rebooted = 0, true
	w.restart(holder)
	w.run(10 * time.Second)
	w.save(item, 1, 2, 3)
	if holders := townHolders(w.tally(4, item, w.epoch())); !slices.Contains(holders, holder) {
		t.Errorf("the holders of the claim's epoch are only %v", holders)
	}
}

func TestAClaimTakenWithATrueClockOutlivesAReboot(t *testing.T) { crashWithAClock(t, 0) }

func TestAClaimTakenWithASlowClockOutlivesAReboot(t *testing.T) {
	if !knownbug.Open(t, "K315", `^the holders of the claim's epoch are only \[1 2 3\]`) {
		crashWithAClock(t, -2*time.Minute)
	}
}
