package holder

import (
	"testing"
	"time"
)

// relay offers 20 sightings a second, and keeps those that are refused.
type relay struct {
	gate
	now    time.Duration
	queued int
}

// run returns how many were taken in so many seconds, and the most in any one tick.
func (r *relay) run(seconds int, pressure float64) (taken, most int) {
	for range 10 * seconds {
		r.now += 100 * time.Millisecond
		r.tick(r.now, pressure, leastPerSecond)
		if r.queued += 2; !r.refuses() {
			r.taken = min(r.queued, 50)
			r.queued, taken, most = r.queued-r.taken, taken+r.taken, max(most, r.taken)
		}
	}
	return taken, most
}

func TestAGateSlowsARelayAndLetsItCatchUp(t *testing.T) {
	var r relay
	if taken, _ := r.run(30, -1); taken != 600 {
		t.Fatalf("a well network took %d of 600", taken)
	}
	r.run(10, 1)
	if taken, _ := r.run(10, 1); taken > 50 {
		t.Errorf("an overloaded network took %d of 200", taken)
	}
	if taken, _ := r.run(5, -1); taken > 100 {
		t.Errorf("%d came in the first 5 s after the overload, which is more than the usual rate", taken)
	}
	if r.run(120, -1); r.queued != 0 || r.limit != 0 {
		t.Errorf("two minutes later %d are waiting, under a limit of %v", r.queued, r.limit)
	}
}

func TestLateEditionsAloneDoNotShutAGate(t *testing.T) {
	var r relay
	r.run(30, -1)
	for range 1200 {
		r.now += 100 * time.Millisecond
		r.tick(r.now, 1, latePerSecond)
	}
	if r.limit != latePerSecond {
		t.Errorf("after two minutes the limit is %v a second", r.limit)
	}
}
