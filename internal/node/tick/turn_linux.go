package tick

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stepAside runs the goroutines that have input. Go looks at the network only when
// it has nothing to run, so we wait for the network ourselves: for a bell that we have just rung.
func stepAside() {
	if bell := bell(); bell != nil {
		rung := false
		_ = bell.Read(func(fd uintptr) (done bool) {
			if rung {
				return true
			}
			one := uint64(1)
			_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
			rung = true
			return errno != 0
		})
	}
	runtime.Gosched() // Those who woke with us go first.
}

// bell is never read: each write to it is a new event. It is nil if it cannot be had.
var bell = sync.OnceValue(func() syscall.RawConn {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	raw, _ := os.NewFile(uintptr(fd), "bell").SyscallConn()
	return raw
})
