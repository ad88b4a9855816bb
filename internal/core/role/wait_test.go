package role_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
)

// An epoch is a minute.
func TestAWaitFollowsProgressForHalfAnEpochMoreAtMost(t *testing.T) {
	seat := role.Seat{Rules: roletest.Network.Version}
	for _, tc := range []struct {
		name                 string
		length, slower, want time.Duration
	}{
		{"keeping up", 5 * time.Second, 1, 5 * time.Second},
		{"four times slower", 5 * time.Second, 4, 20 * time.Second},
		{"halfway to an epoch", 10 * time.Second, 4, 35 * time.Second},
		{"longer than that anyway", 70 * time.Second, 4, 70 * time.Second},
	} {
		var now role.Moment
		var waits role.Waits[string]
		var ended []time.Duration
		wait := seat.Wait(now, tc.length)
		waits.Add(wait, tc.name)
		for now.Mono < 3*time.Minute {
			now.Mono, now.Lost = now.Mono+time.Second, now.Lost+time.Second-time.Second/tc.slower
			if _, found := waits.Pop(now); found {
				ended = append(ended, now.Mono)
			}
			if wait.Over(now) != (now.Mono >= tc.want) {
				t.Fatalf("%s: after %v, over is %v", tc.name, now.Mono, wait.Over(now))
			}
		}
		if !slices.Equal(ended, []time.Duration{tc.want}) {
			t.Errorf("%s: it ended after %v, and should once, after %v", tc.name, ended, tc.want)
		}
	}
}

func TestDrainingGivesOnlyWhatStillWaits(t *testing.T) {
	seat := role.Seat{Rules: roletest.Network.Version}
	var now role.Moment
	var waits role.Waits[time.Duration]
	for _, length := range []time.Duration{3, 1, 2} {
		waits.Add(seat.Wait(now, length), length)
	}
	now.Mono = 1
	waits.Pop(now)
	if got := waits.Drain(); !slices.Equal(got, []time.Duration{2, 3}) {
		t.Errorf("it gave %v", got)
	}
	now.Mono = time.Hour
	if item, found := waits.Pop(now); found {
		t.Errorf("%v was left", item)
	}
}
