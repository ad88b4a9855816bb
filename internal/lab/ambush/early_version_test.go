package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A version's handover is signed ahead of time, and no peer goes back to the version before. Soak seed 9206081 found this.
func TestAClockThatLeapsAheadBeginsNoVersionEarly(t *testing.T) { leapBeforeAVersion(t, false) }

func TestAStartWithAFastClockBeginsNoVersionEarly(t *testing.T) {
	if knownbug.Open(t, "S282", `waited 20s for the relay's report`) {
		return
	}
	leapBeforeAVersion(t, true)
}

func leapBeforeAVersion(t *testing.T, restarts bool) {
	const relay = 0
	w := newTown(t, 9, time.Minute)
	next := w.Next(w.epoch() + roster.Notice)
	w.change(next)
	w.run(10 * time.Second)
	w.peers[relay].ahead = 24 * time.Hour
	if restarts {
		w.restart(relay)
	}
	w.run(5 * time.Second)
	w.peers[relay].ahead = 0
	w.run(10 * time.Second)
	item := w.item(evidence.Claim)
	w.deliver(item, relay, 1, 2, 3)
	w.await("the relay's report to be saved and listed", 20*time.Second, func() bool { return w.saved(item, relay) && w.flagged(item, span(0, 9)...) })
}
