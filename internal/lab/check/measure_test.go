package check

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// Mail flows from t=20 to t=60 of a watch of 100 s. A peer then takes 10% of a core and 50 kB/s, and otherwise nothing.
func TestLoadedCostsAreThoseWhileMailFlows(t *testing.T) {
	for name, countedEvery := range map[string]int{"one machine": 2, "bytes from a status every 5 s": 5} {
		t.Run(name, func(t *testing.T) {
			s := newStory("stamp")
			for _, at := range []float64{20.1, 59.9, 105} { // The last is the audit's.
				s.deliver(at, 1)
			}
			busy := func(at int) int { return min(max(at, 20), 60) - 20 }
			for at := 0; at <= 100; at += 2 {
				age := at % countedEvery
				s.Usage(history.Usage{
					Peer: 5, At: sec(float64(at)), CPU: time.Duration(busy(at)) * time.Second / 10,
					RxBytes: int64(busy(at-age)) * 50_000, RxAge: sec(float64(age)),
				})
			}
			got := Run(s.History()).Summary
			if want := (Costs{Spread{10, 10}, Spread{50, 50}}); got.Loaded != want {
				t.Errorf("under load the costs are %v, want %v", got.Loaded, want)
			}
			if want := (Costs{Spread{4, 4}, Spread{20, 20}}); got.Costs != want {
				t.Errorf("over the watch they are %v, want %v", got.Costs, want)
			}
		})
	}
}
