//go:build !linux

package thrift

import "time"

// Slacken does nothing: only Linux has timer slack.
func Slacken() {}

func useHugePages() {}

// A Ticker is Go's own.
type Ticker struct{ *time.Ticker }

// NewTicker starts one, which drops the ticks that are missed.
func NewTicker(every time.Duration) (*Ticker, error) { return &Ticker{time.NewTicker(every)}, nil }

// Wait returns at the next tick.
func (t *Ticker) Wait() { <-t.C }

// Close stops it.
func (t *Ticker) Close() error {
	t.Stop()
	return nil
}
