package flow

import "time"

// Pace keeps ticks short on a machine that is slow or crowded, so that heartbeats stay on time
// and a flood waits in the fair queues. It needs no clock of its own: a driver starts
// a late tick as soon as the last has ended, so the gap is what the last one took, reading and sending included.
type Pace struct {
	// slowness is by how much the budgets are divided, less one.
	slowness float64
	tickedAt time.Duration
}

// MaxSlowdown leaves a tick a few times what an empty one costs. With less, a starved machine would do little but tick.
const MaxSlowdown = 16

// Slowdown returns by how much to divide the budgets of a tick that begins now, if ticks should take no longer than some time.
func (p *Pace) Slowdown(now, longest time.Duration) float64 {
	const quickest = 0.9
	change := max(quickest, float64(now-p.tickedAt)/float64(longest))
	slowdown := min(max(1, (1+p.slowness)*change), MaxSlowdown)
	p.slowness, p.tickedAt = slowdown-1, now
	return slowdown
}

// TickedAt returns when the last tick began.
func (p *Pace) TickedAt() time.Duration { return p.tickedAt }
