package node

import (
	"os"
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

// bootAt returns the machine's, for a reading that has just been taken. Only Linux gives it an id.
func bootAt(now clock.Time) clock.Boot {
	uptime := sinceBoot() - now.Mono
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return clock.Boot{ID: string(id), Uptime: uptime}
}
