package priority

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// step makes a thread weigh nine times as much.
const step = 10

// raiser notes the process's priority as it was given, which is the one to go back to.
func raiser() func(raised bool) error {
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil || usual.Policy != unix.SCHED_NORMAL { // Any other policy is the operator's choice.
		return func(bool) error { return err }
	}
	return func(raised bool) error {
		attr := *usual
		if raised {
			attr.Nice = max(attr.Nice-step, -20)
		}
		// Linux keeps a priority for each thread, and a new thread takes its maker's.
		threads, err := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetAttr(id, &attr, 0); err != nil && err != unix.ESRCH {
				return err
			}
		}
		return err
	}
}
