package disk

import (
	"time"

	"golang.org/x/sys/unix"
)

// waitsItsTurn says whether this thread runs in batches, as package thrift has a node's do.
func waitsItsTurn() bool {
	attr, err := unix.SchedGetAttr(0, 0)
	return err == nil && attr.Policy == unix.SCHED_BATCH
}

// wakeFirst has this thread take a core as it wakes, for short turns. It gets no larger share, and needs no privilege.
func wakeFirst() {
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Policy, attr.Runtime = unix.SCHED_NORMAL, uint64(100*time.Microsecond)
		_ = unix.SchedSetAttr(0, attr, 0) // If it fails, syncs only take longer.
	}
}
