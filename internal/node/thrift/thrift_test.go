package thrift

import (
	"testing"
	"time"
)

func TestGarbageFollowsWhatACollectionCosts(t *testing.T) {
	for _, c := range []struct {
		name                              string
		liveMiB, scannedMiB, gatheringMiB uint64
		want                              int
	}{
		{"before the first collection", 0, 0, 0, 300},
		{"a small node", 6, 3, 0, 200},
		{"a large roster", 70, 2, 0, 10},
		{"many pointers", 200, 250, 0, 50},
		{"a flooded node", 20, 15, 40, 150},
		{"a flooded node with a large heap", 70, 20, 40, 10},
		{"a full index", 1200, 20, 0, 10},
	} {
		if got := garbagePercent(c.liveMiB<<20, c.scannedMiB<<20, c.gatheringMiB<<20, 80<<20); got != c.want {
			t.Errorf("%s: %d%%, want %d%%", c.name, got, c.want)
		}
	}
}

func TestABusyNodeGetsItsCoresAtOnceAndKeepsThemThroughALull(t *testing.T) {
	var got threads
	for i, step := range []struct {
		cores   float64
		seconds int
		many    bool
	}{{0.3, 30, false}, {0.5, 1, true}, {0.02, 9, true}, {0.3, 30, true}, {0.02, 9, true}, {0.02, 1, false}} {
		for range step.seconds {
			got.note(time.Duration(step.cores*float64(time.Second)), time.Second)
		}
		if got.many != step.many {
			t.Errorf("after step %d, many threads: %v", i, got.many)
		}
	}
}
