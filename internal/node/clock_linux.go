package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sinceBoot runs on while the machine is suspended. The call is raw, since an ordinary one wakes the runtime's monitor thread.
func sinceBoot() time.Duration {
	var t unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0); errno != 0 {
		panic("node: reading the boot clock: " + errno.Error())
	}
	return time.Duration(t.Nano())
}
