// Package clock is time as the protocol receives it: as an input.
package clock

import "time"

// Skew is how far an honest peer's wall clock is assumed to be from the truth.
// A peer with a worse clock may be stale, but gives no wrong answer.
const Skew = 2 * time.Second

// Time is one reading of both of a machine's clocks.
type Time struct {
	// Wall names epochs and dates evidence. It can be wrong, and can jump.
	Wall time.Time
	// Mono is the time since the node started, pauses included. All timeouts use it.
	Mono time.Duration
}

// Add returns the reading d later.
func (t Time) Add(d time.Duration) Time { return Time{t.Wall.Add(d), t.Mono + d} }

// LeaptSince says whether the wall clock has been put forward, by more than Skew, since an earlier reading.
func (t Time) LeaptSince(earlier Time) bool {
	byWall := t.Wall.Round(0).Sub(earlier.Wall) // Round drops Go's own monotonic reading.
	return !earlier.Wall.IsZero() && byWall > t.Mono-earlier.Mono+Skew
}

// Boot ties the Mono of one process to those of the machine's others.
type Boot struct {
	// ID is another after each reboot, or empty if there is no telling.
	ID string
	// Uptime is how long the machine had run when Mono was 0.
	Uptime time.Duration
}
