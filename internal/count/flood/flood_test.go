package flood

import (
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
)

const peers, mean, threshold = 90, 30, 4

// epochOf has the first so many peers send that many mean relays' reports, and the rest the usual.
func (g *Gauge) epochOf(epoch uint64, loud, times, usual int, short bool) {
	ids := make([]roster.ID, peers)
	for i := range ids {
		if ids[i] = roster.ID(i); i < loud {
			g.Add(epoch, ids[i], times*mean)
		} else {
			g.Add(epoch, ids[i], usual*mean)
		}
	}
	g.Review(ids, mean, threshold, short)
}

func TestWhatIsAFlood(t *testing.T) {
	for _, tc := range []struct {
		name               string
		loud, times, usual int
		short, flooded     bool
	}{
		{"a third at 36 times the mean", 30, 36, 1, true, true},
		{"that, with CPU to spare", 30, 36, 1, false, false},
		{"too few to list anything", 3, 500, 1, true, false},
		{"a few large relays", 6, 30, 1, true, false},
		{"a network that is busy all over", 30, 36, 10, true, false},
	} {
		var g Gauge
		if g.epochOf(1, tc.loud, tc.times, tc.usual, tc.short); g.Flooded() != tc.flooded || g.Blames(0, 1) != tc.flooded || g.Blames(0, peers-1) {
			t.Errorf("%s: flooded %v, blames the loud %v, and with a quiet one %v", tc.name, g.Flooded(), g.Blames(0, 1), g.Blames(0, peers-1))
		}
	}
}

func TestAFloodThatIsHeldBackLastsUntilItStops(t *testing.T) {
	var g Gauge
	g.epochOf(1, 30, 36, 1, true)
	for epoch := uint64(2); epoch < 6; epoch++ {
		if g.epochOf(epoch, 30, 3, 1, true); !g.Blames(0) {
			t.Fatalf("it is over in epoch %d, though a trickle still comes", epoch)
		}
	}
	g.epochOf(6, 0, 0, 1, true)
	if g.epochOf(7, 0, 0, 1, true); g.Flooded() {
		t.Error("it goes on two epochs after it stopped")
	}
}

func TestAHolderIsCheckedOnItsWayToBeingSuspect(t *testing.T) {
	var g Gauge
	g.epochOf(1, 30, 36, 1, true)
	checks := 0.0
	for range g.limit + 1 {
		if every := g.Add(1, peers-1, 1); every > 0 {
			checks += 1 / float64(every)
		}
	}
	g.Acquit(peers - 1)
	if g.epochOf(1, 0, 0, 1, true); checks < 5 || !g.Flooded() || g.Blames(peers-1) {
		t.Errorf("%.1f checks; flooded %v; still blamed after a forgery %v", checks, g.Flooded(), g.Blames(peers-1))
	}
}
