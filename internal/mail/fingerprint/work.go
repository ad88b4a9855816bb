package fingerprint

// This file bounds the work that one message can cause, whatever kinds of it the message mixes.

// Work is counted in steps, so that every relay stops at the same place. Each weight is
// about the nanoseconds that the worst input of its kind takes: see BenchmarkHostile.
const (
	maxSteps = 50 << 20

	headerLineSteps  = 24   // Of a header.
	framingByteSteps = 128  // Of a header that is parsed.
	typeByteSteps    = 1024 // Of a Content-Type.
	nestedByteSteps  = 2    // Of a part, for each multipart that it is in.
	nestedLineSteps  = 16   // The least for a line of those bytes.
	encodedByteSteps = 32   // Of a text, before it is decoded.
	textByteSteps    = 64   // And after.
	rawByteSteps     = 192  // One that quoted-printable should have escaped.
)

// work counts the steps that a message has taken.
type work int

// spend reports whether the steps were within the limit.
func (w *work) spend(steps int) bool {
	*w += work(steps)
	return *w <= maxSteps
}

func (w *work) left() int { return max(0, maxSteps-int(*w)) }
