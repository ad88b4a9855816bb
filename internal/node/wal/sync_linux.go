package wal

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// shortSlice is the least time slice that Linux grants. A thread that asks for
// less at a time gets no more in all, but gets it sooner.
const shortSlice = 100 * time.Microsecond

// Sync is os.File's, but for two things. It tells Go's scheduler that it will block, or a
// node's one thread would serve nobody for milliseconds. And it asks the kernel's for a short
// slice, or on a full machine each of its three waits for the disk would end in a queue for a core.
func (f osFile) Sync() error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	usual, _ := unix.SchedGetAttr(0, 0)
	var hasty *unix.SchedAttr
	if usual != nil && usual.Policy == unix.SCHED_NORMAL {
		hasty = new(*usual)
		hasty.Runtime = uint64(shortSlice)
	}
	errno := syscall.EINTR
	for err == nil && errno == syscall.EINTR {
		err = raw.Control(func(fd uintptr) { errno = fsync(fd, hasty, usual) })
	}
	if err == nil && errno != 0 {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: errno}
	}
	return err
}

// fsync must not grow its stack, nor call the race detector, between the runtime's two calls,
// where it stays on one thread. A kernel that refuses the attributes only makes it slower.
//
//go:nosplit
//go:norace
func fsync(fd uintptr, during, after *unix.SchedAttr) syscall.Errno {
	entersyscallblock()
	_, _, refused := syscall.RawSyscall6(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(during)), 0, 0, 0, 0)
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FSYNC, fd, 0, 0, 0, 0, 0)
	if refused == 0 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(after)), 0, 0, 0, 0)
	}
	exitsyscall()
	return errno
}

// The runtime undertakes to keep both of these (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
