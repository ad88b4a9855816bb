package thrift

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// shortSlice is the least that Linux grants. A thread that wakes with it takes a core from one that has a longer slice.
const shortSlice = 100 * time.Microsecond

// Promptly makes a call that syncs, on a thread that gets a core as soon as it wakes.
//
// Linux lets about a dozen writes be under way, and counts each from when it wakes the writer. Writers that then wait
// for a core leave the disk idle, and every sync on a full machine takes seconds: see journal/write-convoy.md.
func Promptly(sync func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil || usual.Policy != unix.SCHED_BATCH || usual.Runtime != uint64(slice) { // Only runInBatches is undone, never an operator's choice.
		return sync()
	}
	prompt := *usual
	prompt.Policy, prompt.Runtime = unix.SCHED_NORMAL, uint64(shortSlice)
	_ = unix.SchedSetAttr(0, &prompt, 0) // If it fails, the sync only takes longer.
	defer func() { _ = unix.SchedSetAttr(0, usual, 0) }()
	return sync()
}
