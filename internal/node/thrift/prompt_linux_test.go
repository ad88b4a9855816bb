package thrift

import (
	"errors"
	"io"
	"runtime"
	"testing"

	"github.com/samber/lo"
	"golang.org/x/sys/unix"
)

func ownPolicy() unix.SchedAttr { return *lo.Must(unix.SchedGetAttr(0, 0)) }

// syncPromptly returns the thread's policy during a sync that fails.
func syncPromptly(t *testing.T) (during unix.SchedAttr) {
	before := ownPolicy()
	if err := Promptly(func() error { during = ownPolicy(); return io.ErrShortWrite }); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("the sync's error became %v", err)
	}
	if after := ownPolicy(); after != before {
		t.Errorf("the policy was %+v, and is left as %+v", before, after)
	}
	return during
}

func TestASyncHasShortSlicesOnlyWhileItLasts(t *testing.T) {
	runtime.LockOSThread() // It ends with the test.
	if runInBatches(); ownPolicy().Runtime != uint64(slice) {
		t.Skip("the kernel grants no slices, or the test was given a policy")
	}
	if during := syncPromptly(t); during.Policy != unix.SCHED_NORMAL || during.Runtime != uint64(shortSlice) {
		t.Errorf("the sync ran with %+v", during)
	}
}

func TestASyncKeepsThePolicyThatAnOperatorChose(t *testing.T) {
	runtime.LockOSThread()
	lo.Must0(unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: ownPolicy().Nice}, 0))
	if during := syncPromptly(t); during.Policy != unix.SCHED_IDLE {
		t.Errorf("the sync ran with %+v", during)
	}
}
