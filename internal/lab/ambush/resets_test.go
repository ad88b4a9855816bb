package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A peer hears half of its neighbours, with none to spare. Then some of those links close, and stay closed.
func TestAClosedLinkCountsNoLongerThanASilentOne(t *testing.T) {
	for name, tc := range map[string]struct {
		closed       int
		from, within time.Duration
	}{
		"one link": {1, params.Linger - 2*params.Heartbeat, params.Linger},
		"a cut":    {5, 0, params.Heartbeat / 2},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArena(t, 35, time.Minute)
			const alone = 0
			lowest := roster.ID(len(a.peers)/2 + 1)
			a.parted = func(x, y roster.ID) bool { return min(x, y) == alone && max(x, y) < lowest }
			a.relink()
			if a.within(10*time.Second, func() bool { return a.countStale(alone) > 0 }) {
				t.Fatal("setting up: it is stale with half of its neighbours")
			}
			lowest += roster.ID(tc.closed)
			a.relink()
			closedAt := a.elapsed
			if !a.within(tc.within+step, func() bool { return a.countStale(alone) > 0 }) || a.elapsed-closedAt < tc.from {
				t.Errorf("after %v it is stale: %v", a.elapsed-closedAt, a.countStale(alone) > 0)
			}
		})
	}
}
