package disk

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestWorkLeavesABatchThreadOnlyAfterSlowWork(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	attr, _ := unix.SchedGetAttr(0, 0)
	attr.Policy = unix.SCHED_BATCH
	if err := unix.SchedSetAttr(0, attr, 0); err != nil {
		t.Skip("this thread cannot run in batches:", err)
	}
	failed := errors.New("the disk is full")
	policyOf := func(takes time.Duration) (policy uint32) {
		err := Promptly(func() error {
			attr, _ := unix.SchedGetAttr(0, 0)
			policy = attr.Policy
			time.Sleep(takes)
			return Promptly(func() error { return failed })
		})
		if !errors.Is(err, failed) {
			t.Errorf("the work's error became %v", err)
		}
		return policy
	}
	slowAt.Store(new(time.Now().Add(-2 * promptFor)))
	if got := policyOf(2 * slowAfter); got != unix.SCHED_BATCH {
		t.Errorf("long after slow work, the policy is %d", got)
	}
	if got := policyOf(0); got != unix.SCHED_NORMAL {
		t.Errorf("just after slow work, the policy is %d", got)
	}
	if !waitsItsTurn() {
		t.Error("the caller's thread no longer runs in batches")
	}
}
