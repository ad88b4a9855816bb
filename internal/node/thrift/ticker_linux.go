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
	crowding
	fd     int
	due    time.Time // of the last tick
	raw    syscall.RawConn
	every  time.Duration
	missed uint64
	slept  bool
}

// NewTicker returns one that drops the ticks that are missed.
func NewTicker() (*Ticker, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &Ticker{File: os.NewFile(uintptr(fd), "ticker"), fd: fd}
	if t.raw, err = t.SyscallConn(); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// Wait returns at the next tick. A new period begins now.
func (t *Ticker) Wait(every time.Duration) {
	if period := unix.NsecToTimespec(int64(every)); every != t.every {
		t.every, t.due = every, time.Now()
		if err := unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil); err != nil {
			panic("thrift: setting the tick: " + err.Error())
		}
	}
	t.slept = false
	_ = t.raw.Read(t.expired) // It fails only after Close.
	if t.due = t.due.Add(time.Duration(t.missed) * every); t.slept {
		t.note(time.Since(t.due) + time.Duration(t.missed-1)*every)
		return
	}
	// After a late tick nothing else would run, and nobody would look at the API's sockets. An ordinary system call wakes the monitor, which does.
	_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
	runtime.Gosched()
}

func (t *Ticker) expired(fd uintptr) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&t.missed)), unsafe.Sizeof(t.missed))
	t.slept = t.slept || errno == unix.EAGAIN
	return errno != unix.EAGAIN
}
