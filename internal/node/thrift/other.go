//go:build !linux

package thrift

import "time"

// Slacken does nothing: only Linux has timer slack.
func Slacken() {}

func useHugePages() {}

// A Ticker is Go's own.
type Ticker struct {
	*time.Ticker
	crowding
	every time.Duration
}

// NewTicker returns one that drops the ticks that are missed.
func NewTicker() (*Ticker, error) { return &Ticker{Ticker: time.NewTicker(time.Hour)}, nil }

// Wait returns at the next tick. A new period begins now.
func (t *Ticker) Wait(every time.Duration) {
	if every != t.every {
		t.every = every
		t.Reset(every)
	}
	t.note(time.Since(<-t.C))
}

// Close stops it.
func (t *Ticker) Close() error {
	t.Stop()
	return nil
}
