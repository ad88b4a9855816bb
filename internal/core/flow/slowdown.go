package flow

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
)

// Slowdown keeps ticks short on a machine that is slow or crowded, so that heartbeats stay on time
// and a flood waits in the fair queues. It needs no clock of its own: a driver starts
// a late tick as soon as the last has ended, so the gap is what the last one took, reading and sending included.
type Slowdown struct {
	// slowness is by how much the budgets are divided, less one.
	slowness float64
	tickedAt time.Duration
}

// maxSlowdown leaves a tick a few times what an empty one costs. With less, a starved machine would do little but tick.
const maxSlowdown = 16

// Tick returns by how much to divide the budgets of a tick that begins now.
func (s *Slowdown) Tick(now time.Duration) float64 {
	const quickest = 0.5 // On a crowded machine gaps vary much, and the long ones alone must not set it.
	change := max(quickest, float64(now-s.tickedAt)/float64(params.LongTick))
	slowdown := min(max(1, (1+s.slowness)*change), maxSlowdown)
	s.slowness, s.tickedAt = slowdown-1, now
	return slowdown
}
