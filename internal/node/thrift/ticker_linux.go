package thrift

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Ticker is a timer of the kernel's. One of Go's would also wake the monitor thread, which then polls for as long as the tick lasts.
type Ticker struct {
	*os.File
	raw    syscall.RawConn
	missed uint64
	slept  bool
}

// NewTicker starts one, which drops the ticks that are missed.
func NewTicker(every time.Duration) (*Ticker, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t, period := &Ticker{File: os.NewFile(uintptr(fd), "ticker")}, unix.NsecToTimespec(int64(every))
	t.raw, err = t.SyscallConn()
	if err := errors.Join(err, unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil)); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// Wait returns at the next tick.
func (t *Ticker) Wait() {
	t.slept = false
	_ = t.raw.Read(t.expired) // It fails only after Close.
	// After a late tick nothing else would run, and nobody would look at the API's sockets. An ordinary system call wakes the monitor, which does.
	if !t.slept {
		_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
		runtime.Gosched()
	}
}

func (t *Ticker) expired(fd uintptr) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&t.missed)), unsafe.Sizeof(t.missed))
	t.slept = t.slept || errno == unix.EAGAIN
	return errno != unix.EAGAIN
}
