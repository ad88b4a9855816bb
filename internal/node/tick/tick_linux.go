package tick

import (
	"context"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// longTick is when the monitor thread is needed after all. While it sleeps,
// nobody may notice a client's request until the tick ends; so the tick after
// a long one is started in the ordinary way.
const longTick = 10 * time.Millisecond

// Every calls do at once and then each period, until ctx is done.
func Every(ctx context.Context, period time.Duration, do func()) {
	if withKernelTimer(ctx, period, do) != nil {
		Portable(ctx, period, do)
	}
}

func withKernelTimer(ctx context.Context, period time.Duration, do func()) error {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return err
	}
	timer := os.NewFile(uintptr(fd), "timer")
	defer timer.Close()
	every := unix.NsecToTimespec(period.Nanoseconds())
	if err := unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: every, Interval: every}, nil); err != nil {
		return err
	}
	raw, err := timer.SyscallConn()
	for err == nil && ctx.Err() == nil {
		start := time.Now()
		do()
		if time.Since(start) < longTick {
			err = raw.Read(expiredQuietly)
		} else {
			_, err = timer.Read(make([]byte, 8))
		}
	}
	return err
}

// expiredQuietly reads the timer behind the scheduler's back: an ordinary
// system call would wake the monitor thread after all.
func expiredQuietly(fd uintptr) bool {
	var count uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno != unix.EAGAIN
}
