//go:build !linux

package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// sinceBoot reads a clock that on macOS counts sleep.
func sinceBoot() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &t); err != nil {
		panic("node: reading the monotonic clock: " + err.Error())
	}
	return time.Duration(t.Nano())
}
