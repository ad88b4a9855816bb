//go:build !linux

package node

import "golang.org/x/sys/unix"

// bootClock, on macOS, runs on while the machine sleeps.
const bootClock = unix.CLOCK_MONOTONIC
