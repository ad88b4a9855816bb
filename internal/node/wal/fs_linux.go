package wal

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func (f osFile) Evict() error {
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // It is advice: a system that takes none must still start.
	return nil
}

// ReadAt first takes what is cached. That cannot block, so it need not wake the runtime's monitor thread.
func (f osFile) ReadAt(into []byte, offset int64) (int, error) {
	raw, err := f.SyscallConn()
	if err != nil {
		return 0, err
	}
	vector, cached := unix.Iovec{Base: unsafe.SliceData(into)}, false
	vector.SetLen(len(into))
	_ = raw.Control(func(fd uintptr) { // If the file is closed, the ordinary read says so.
		n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
		cached = errno == 0 && int(n) == len(into)
	})
	if cached {
		return len(into), nil
	}
	return f.File.ReadAt(into, offset)
}
