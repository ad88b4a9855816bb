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
	// work is the last tick's budget for messages, and spent the most that one has lately used. That halves in about two seconds.
	work, spent params.Work
	tickedAt    time.Duration
}

// maxSlowdown leaves a tick about as much again as an empty one costs. With less, a starved machine would do little but tick.
const maxSlowdown = 32

// Tick returns by how much to divide the budgets of a tick that begins now.
func (s *Slowdown) Tick(now time.Duration) float64 {
	const quickest = 0.5 // On a crowded machine gaps vary much, and the long ones alone must not set it.
	slowdown, change := 1+s.slowness, max(quickest, float64(now-s.tickedAt)/float64(params.LongTick))
	if change > 1 && s.work > 0 { // What took too long may have been far less than a full budget.
		slowdown = float64(params.TickWork) / float64(s.work)
	}
	slowdown = min(max(1, slowdown*change), maxSlowdown)
	s.slowness, s.tickedAt = slowdown-1, now
	// An idle peer cannot tell how slow it has become, and a full tick might last long enough to count as a pause.
	s.work = min(params.Work(float64(params.TickWork)/slowdown), max(params.FirstWork, 2*s.spent))
	return slowdown
}

// Work returns this tick's budget for messages.
func (s *Slowdown) Work() params.Work { return s.work }

// Spend notes how much of it was used.
func (s *Slowdown) Spend(work params.Work) { s.spent = max(work, s.spent*63/64) }

// Idle says that no tick has lately had much to do.
func (s *Slowdown) Idle() bool { return s.spent < params.FirstWork }
