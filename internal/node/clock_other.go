//go:build !linux

package node

import "golang.org/x/sys/unix"

// On macOS this clock counts sleep.
const bootClock = unix.CLOCK_MONOTONIC
