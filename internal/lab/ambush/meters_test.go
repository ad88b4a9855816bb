package ambush

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
)

// counting is a backend that counts the signatures that it is asked to check, and the checks that fail.
type counting struct {
	sigtest.Backend
	checked, failed int
}

func (c *counting) Verify(s sig.Signed) bool { return c.VerifyAll([]sig.Signed{s}) }

func (c *counting) VerifyAll(batch []sig.Signed) bool {
	c.checked += len(batch)
	return c.note(c.Backend.VerifyAll(batch))
}

func (c *counting) VerifyVotes(by sig.Signers, message, aggregate []byte) bool {
	return c.note(c.Backend.VerifyVotes(by, message, aggregate))
}

func (c *counting) VerifyAllVotes(batch []sig.Voted) bool {
	return c.note(c.Backend.VerifyAllVotes(batch))
}

func (c *counting) note(valid bool) bool {
	if !valid {
		c.failed++
	}
	return valid
}

// processorTime returns what a call costs its thread. Unlike the wall clock's time, that does not grow while others have the cores.
func processorTime(call func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	used := func() time.Duration {
		var now unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
			panic(err)
		}
		return time.Duration(now.Nano())
	}
	began := used()
	call()
	return used() - began
}
