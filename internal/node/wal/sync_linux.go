package wal

import (
	"os"
	"syscall"
	_ "unsafe" // for go:linkname
)

// Sync tells the scheduler that it will block. Otherwise a node's one thread would
// serve nobody until Go's monitor noticed, which takes it milliseconds.
func (f osFile) Sync() error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	errno := syscall.EINTR
	for err == nil && errno == syscall.EINTR {
		err = raw.Control(func(fd uintptr) { errno = fsync(fd) })
	}
	if err == nil && errno != 0 {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: errno}
	}
	return err
}

// fsync must not grow its stack, nor call the race detector, between the runtime's two calls.
//
//go:nosplit
//go:norace
func fsync(fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FSYNC, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// The runtime undertakes to keep both of these (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
