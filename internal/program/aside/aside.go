// Package aside writes a log without ever waiting for its reader.
//
// Promise: Write returns at once, and lines come out whole and in order. A reader that falls far behind loses lines,
// and is told how many once it has caught up.
package aside

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxWaitingBytes are about 20,000 lines of the milter's.
const maxWaitingBytes = 4 << 20

// Writer takes a line in each write. It is safe for concurrent use.
type Writer struct {
	to io.Writer
	// lost is told of the lines that were dropped. It may write.
	lost func(lines int)

	mu      sync.Mutex
	waiting []byte
	dropped int
	// done is closed when all is written. It is nil while nothing is being written.
	done chan struct{}
}

// New returns a writer that passes its lines on.
func New(to io.Writer, lost func(lines int)) *Writer { return &Writer{to: to, lost: lost} }

// Write never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.waiting) < maxWaitingBytes {
		w.waiting = append(w.waiting, line...)
	} else {
		w.dropped++
	}
	if w.done == nil {
		w.done = make(chan struct{})
		go w.drain()
	}
	return len(line), nil
}

func (w *Writer) drain() {
	for {
		lines, dropped := w.take()
		if lines == nil {
			return
		}
		if dropped > 0 {
			w.lost(dropped)
		}
		for line := range bytes.Lines(lines) { // One at a time, so that they do not mix with another process's in a pipe.
			_, _ = w.to.Write(line) // There is nowhere else to say that it failed.
		}
	}
}

func (w *Writer) take() (lines []byte, dropped int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines, dropped = w.waiting, w.dropped
	w.waiting, w.dropped = nil, 0
	if lines == nil {
		close(w.done)
		w.done = nil
	}
	return lines, dropped
}

// Flush waits until all is written, but no longer than patience.
func (w *Writer) Flush(patience time.Duration) {
	w.mu.Lock()
	done := w.done
	w.mu.Unlock()
	if done == nil {
		return
	}
	select {
	case <-done:
	case <-time.After(patience):
	}
}
