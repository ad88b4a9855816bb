package node

import (
	"time"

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
