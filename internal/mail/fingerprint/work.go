package fingerprint

// This file bounds the work that one message can cause, whatever kinds of it the message mixes.

import "io"

// Work is counted in steps, so that every relay stops at the same place. Each weight is
// about the nanoseconds that the worst input of its kind takes: see BenchmarkHostile.
const (
	maxSteps = 50 << 20

	headerLineSteps  = 24  // Of the message's own header.
	framingByteSteps = 128 // Of a header that is parsed, or between parts.
	nestedByteSteps  = 2   // Of a part, for each multipart that it is in.
	encodedByteSteps = 32  // Of a text, before it is decoded.
	textByteSteps    = 64  // And after.

	// chunkBytes are read at a time, and paid for afterwards.
	chunkBytes = 4 << 10
)

// work counts the steps that a message has taken.
type work int

// spend reports whether the steps were within the limit.
func (w *work) spend(steps int) bool {
	*w += work(steps)
	return *w <= maxSteps
}

// metered is a reader that ends when the work is spent.
type metered struct {
	io.Reader
	work      *work
	byteSteps int
}

func (m metered) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p[:min(len(p), chunkBytes)])
	if !m.work.spend(n * m.byteSteps) {
		return 0, errStop
	}
	return n, err
}
