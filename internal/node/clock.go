package node

import (
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/clock"
)

// newClock returns a clock whose Mono runs on while the machine is suspended.
// Go's own monotonic clock does not, so a node would wake believing its list current.
func newClock(offset time.Duration) func() clock.Time {
	start := sinceBoot()
	return func() clock.Time {
		// Round strips Go's monotonic reading, which would hide a jump of the wall clock.
		return clock.Time{Wall: time.Now().Add(offset).Round(0), Mono: sinceBoot() - start}
	}
}

func sinceBoot() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(bootClock, &t); err != nil {
		panic("node: reading the boot clock: " + err.Error())
	}
	return time.Duration(t.Nano())
}
