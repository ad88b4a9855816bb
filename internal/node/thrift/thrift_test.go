package thrift

import (
	"testing"
	"time"
)

func TestGarbageFollowsWhatACollectionCosts(t *testing.T) {
	for _, c := range []struct {
		name                string
		liveMiB, scannedMiB uint64
		want                int
	}{
		{"before the first collection", 0, 0, 300},
		{"a small node", 6, 3, 200},
		{"a large roster", 70, 2, 10},
		{"many pointers", 200, 250, 50},
		{"a full index", 1200, 20, 10},
	} {
		if got := garbagePercent(c.liveMiB<<20, c.scannedMiB<<20); got != c.want {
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
