//go:build !linux

package thrift

import (
	"syscall"
	"time"
)

// Slacken does nothing: only Linux has timer slack.
func Slacken() {}

// Promptly only makes the call: only Linux has slices.
func Promptly(sync func() error) error { return sync() }

// UseHugePages does nothing here.
func UseHugePages(int) {}

// A Ticker uses Go's own timers.
type Ticker struct{}

// NewTicker returns one.
func NewTicker() (*Ticker, error) { return &Ticker{}, nil }

// Wait returns after some time.
func (*Ticker) Wait(length time.Duration) { time.Sleep(length) }

// Close does nothing.
func (*Ticker) Close() error { return nil }

// ReadNow reads what a socket has, or fails with EAGAIN.
func ReadNow(fd int, p []byte) (int, error) { return syscall.Read(fd, p) }

// WriteNow writes what a socket has room for, or fails with EAGAIN.
func WriteNow(fd int, p []byte) (int, error) { return syscall.Write(fd, p) }
