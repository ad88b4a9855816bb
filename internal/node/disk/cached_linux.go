package disk

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadCached fills a buffer from a file, if the kernel has all of those bytes in memory.
// That cannot wait for the disk, so it need not wake the runtime's monitor thread.
func ReadCached(f *os.File, into []byte, offset int64) (cached bool) {
	raw, err := f.SyscallConn()
	if err != nil {
		return false
	}
	vector := unix.Iovec{Base: unsafe.SliceData(into)}
	vector.SetLen(len(into))
	_ = raw.Control(func(fd uintptr) { // It fails only if the file is closed.
		n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
		cached = errno == 0 && int(n) == len(into)
	})
	return cached
}
