//go:build !linux

package thrift

import "time"

// Slacken does nothing: only Linux has timer slack.
func Slacken() {}

func useHugePages() {}

// A Ticker uses Go's own timers.
type Ticker struct{}

// NewTicker returns one.
func NewTicker() (*Ticker, error) { return &Ticker{}, nil }

// Wait returns after some time.
func (*Ticker) Wait(length time.Duration) { time.Sleep(length) }

// Close does nothing.
func (*Ticker) Close() error { return nil }
