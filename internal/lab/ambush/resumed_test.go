package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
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

// A node that has heard nobody since its start takes a claim. Its machine is then paused, and its wall clock is set as it resumes.
func TestAClaimTakenBeforeAMachineIsPausedCountsInNoLaterEpoch(t *testing.T) {
	pauseAfterAClaim(t, false)
}

// After a reboot, that looks just like a slow clock being set. The claim is not confirmed, but is kept for a milter that will not send it again.
func TestAClaimTakenBetweenARebootAndAPauseCountsInNoLaterEpoch(t *testing.T) {
	if knownbug.Open(t, "K40", `the holders of epoch 3 are \[0\]`) {
		return
	}
	pauseAfterAClaim(t, true)
}

func pauseAfterAClaim(t *testing.T, rebooted bool) {
	const holder, pause = 0, 45 * time.Second
	w := newTown(t, 9, 20*time.Second)
	item := w.claimAt(0)
	w.peers[holder].rebooted = rebooted
	w.restart(holder)
	w.deliver(item, holder)
	paused := w.peers[holder]
	w.pause(true, holder)
	w.run(pause)
	paused.started, paused.unread = paused.started+pause, nil
	w.pause(false, holder)
	w.run(10 * time.Second)
	if holders := townHolders(w.tally(1, item, 3)); len(holders) > 0 {
		t.Errorf("the claim came in epoch 1, and the holders of epoch 3 are %v", holders)
	}
}
