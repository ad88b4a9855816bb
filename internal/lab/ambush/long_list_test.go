package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// With epochs of the default length, the list has up to 20 minutes of updates.
func TestAPeerFetchesALongListWithinTenSeconds(t *testing.T) {
	t.Parallel()
	fetchALongList(t, 5*time.Minute)
}

// Epochs of twice the length leave as many updates as a jury that is twice as busy.
func TestAPeerFetchesAVeryLongListWithinTenSeconds(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "L47", `it took [5-9]\d\d\d updates in 1\d`) {
		return
	}
	fetchALongList(t, 10*time.Minute)
}

func fetchALongList(t *testing.T, epoch time.Duration) {
	const victim = 0
	a := newArena(t, 7, epoch)
	a.kill(victim)
	for a.elapsed < 4*epoch-30*time.Second {
		a.deliver(a.item(evidence.Stamp), span(1, 7)...)
		a.run(step)
	}
	a.boot(victim)
	began := a.elapsed
	a.within(25*time.Second, func() bool { return a.countStale(victim) == 0 })
	took, updates := a.elapsed-began, a.peers[victim].Status(a.now(victim)).Counters["updates"]
	if t.Logf("it took %d updates in %v", updates, took); took > 10*time.Second || updates < 2500 {
		t.Error("it was stale for too long, or the list was short")
	}
}
