package wal

import (
	"os"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/node/thrift"
)

func (f osFile) Evict() error {
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // It is advice: a system that takes none must still start.
	return nil
}

// Sync does not wait for the file's times.
func (f osFile) Sync() error {
	for {
		if err := thrift.Promptly(func() error { return unix.Fdatasync(int(f.Fd())) }); err != unix.EINTR {
			return os.NewSyscallError("sync "+f.Name(), err)
		}
	}
}

// bypassCache is refused by a file system that has no direct writes, which changes only what a sync costs.
func (f osFile) bypassCache(bypass bool) {
	flags := 0
	if bypass {
		flags = unix.O_DIRECT
	}
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
}
