package node

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
)

// Status saves one report a second.
func (r *rig) Status(now clock.Time) peer.Status {
	return peer.Status{Counters: map[string]uint64{"reports_saved": uint64(now.Mono.Seconds())}}
}

func TestTheLastHourOfLoadIsKept(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		time.Sleep(70 * time.Minute)
		samples := r.driver.Load()
		first, last := samples[0], samples[len(samples)-1]
		if len(samples) != maxSamples || last.ReportsSaved-first.ReportsSaved != 3600 || last.UptimeSeconds < 4190 || !last.Stale {
			t.Errorf("%d samples, from %+v to %+v", len(samples), first, last)
		}
	})
}
