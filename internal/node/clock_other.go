//go:build !linux

package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// sinceBoot, on macOS, runs on while the machine sleeps.
func sinceBoot() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &t); err != nil {
		panic("node: reading the boot clock: " + err.Error())
	}
	return time.Duration(t.Nano())
}
