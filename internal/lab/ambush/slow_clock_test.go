package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func TestAPeerWithASlowClockGoesOnDenyingAsEpochsTurn(t *testing.T) { turnEpochs(t, 20*time.Second) }

// An epoch's heads count only once the peer's own clock is in it, and a short epoch has a short lease.
func TestAPeerWithASlowClockGoesOnDenyingAsShortEpochsTurn(t *testing.T) {
	if knownbug.Open(t, "S281", `the slow peer says map\[stale`) {
		return
	}
	turnEpochs(t, 10*time.Second)
}

func turnEpochs(t *testing.T, epoch time.Duration) {
	const slow, wrongBy = 0, clock.Skew - 100*time.Millisecond
	w := newTown(t, 9, epoch)
	for _, p := range w.peers {
		p.ahead = wrongBy
	}
	w.peers[slow].ahead = -wrongBy
	w.run(epoch)
	rare := w.item(evidence.Claim)
	w.during(6*epoch, func() {
		if said := w.verdicts(rare, slow); said[client.NotPopular] == 0 {
			t.Fatalf("in epoch %d the slow peer says %v", w.epoch(), said)
		}
	})
}
