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
	raw syscall.RawConn
	// alarm is set by the next call of ring, which Read makes once it is sure to notice the timer.
	alarm unix.ItimerSpec
}

// NewTicker returns one that is not set.
func NewTicker() (*Ticker, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &Ticker{File: os.NewFile(uintptr(fd), "ticker")}
	if t.raw, err = t.SyscallConn(); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// Wait returns after some time.
func (t *Ticker) Wait(length time.Duration) {
	if length > 0 {
		t.alarm.Value = unix.NsecToTimespec(int64(length))
		_ = t.raw.Read(t.ring) // It fails only after Close.
		return
	}
	// After a late tick nothing else would run, and nobody would look at the API's sockets. An ordinary system call wakes the monitor, which does.
	_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
	runtime.Gosched()
}

// ring is called before the wait and after it. Setting a timer clears it, so it need not be read.
func (t *Ticker) ring(fd uintptr) (rung bool) {
	if t.alarm == (unix.ItimerSpec{}) {
		return true
	}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&t.alarm)), 0, 0, 0); errno != 0 {
		panic("thrift: setting the tick: " + errno.Error())
	}
	t.alarm = unix.ItimerSpec{}
	return false
}
