package flood

import (
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
)

const peers, mean, threshold = 90, 30, 4

// epochOf has the first so many peers send that many mean relays' reports, and the rest the usual.
func (g *Gauge) epochOf(epoch uint64, loud, times, usual int, heldBack bool) {
	ids := make([]roster.ID, peers)
	for i := range ids {
		if ids[i] = roster.ID(i); i < loud {
			g.Add(epoch, ids[i], times*mean)
		} else {
			g.Add(epoch, ids[i], usual*mean)
		}
	}
	g.Review(ids, mean, threshold, heldBack)
}

func TestWhatIsAFlood(t *testing.T) {
	for _, tc := range []struct {
		name               string
		loud, times, usual int
		flooded            bool
	}{
		{"a third at 36 times the mean", 30, 36, 1, true},
		{"too few to list anything", 3, 500, 1, false},
		{"a few large relays", 6, 30, 1, false},
		{"a network that is busy all over", 30, 36, 10, false},
	} {
		var g Gauge
		if g.epochOf(1, tc.loud, tc.times, tc.usual, false); g.Flooded() != tc.flooded || g.Blames(0, 1) != tc.flooded || g.Blames(0, peers-1) {
			t.Errorf("%s: flooded %v, blames the loud %v, and with a quiet one %v", tc.name, g.Flooded(), g.Blames(0, 1), g.Blames(0, peers-1))
		}
	}
}

func TestAFloodThatIsHeldBackLastsUntilItStops(t *testing.T) {
	var g Gauge
	g.epochOf(1, 30, 36, 1, false)
	for epoch := uint64(2); epoch < 6; epoch++ {
		if g.epochOf(epoch, 30, 1, 1, true); !g.Blames(0) {
			t.Fatalf("it is over in epoch %d", epoch)
		}
	}
	if g.epochOf(6, 0, 0, 1, false); g.Flooded() {
		t.Error("it goes on when there is nothing to hold back")
	}
}

func TestAHolderIsCheckedOnItsWayToBeingSuspect(t *testing.T) {
	var g Gauge
	g.epochOf(1, 30, 36, 1, false)
	checks := 0.0
	for range g.limit + 1 {
		if every := g.Add(1, peers-1, 1); every > 0 {
			checks += 1 / float64(every)
		}
	}
	g.Acquit(peers - 1)
	if g.epochOf(2, 30, 36, 1, false); checks < 5 || !g.Flooded() || g.Blames(peers-1) {
		t.Errorf("%.1f checks; flooded %v; still blamed after a forgery %v", checks, g.Flooded(), g.Blames(peers-1))
	}
}
