package thrift

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// slack is how late the kernel may end a sleep. Without it Go's monitor thread wakes every 20 µs while the node works.
const slack = 2 * time.Millisecond

// slice is for how long the node asks to keep a core, which Linux grants from 6.12 on. The default of 3 ms is shorter than a tick that checks a
// certificate, whose frames then wait for a second turn. This halves the time to score on a full machine: see journal/where-the-time-goes.md.
const slice = 20 * time.Millisecond

// Slacken starts the program again in this process, with slack timers, unless it has them. That is the only way to reach
// the monitor thread, which starts before any code of ours. It must be called from an init, which runs on the first thread.
func Slacken() {
	if isSlack() {
		return
	}
	runInBatches()
	// A process with a real-time priority is told that this worked, but gets no slack.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	if program, err := os.Executable(); err == nil && isSlack() {
		_ = unix.Exec(program, os.Args, os.Environ()) // If it fails, the node only costs more.
	}
}

// runInBatches keeps a node that wakes from taking a core at once, unless its operator has chosen a policy.
// Nodes that share a machine then finish their ticks with warm caches.
func runInBatches() {
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Policy, attr.Runtime = unix.SCHED_BATCH, uint64(slice)
		_ = unix.SchedSetAttr(0, attr, 0) // If it fails, the node only costs more.
	}
}

func isSlack() bool {
	has, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(has) >= slack
}
