package holder

import (
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/count/quota"
)

const (
	// Each second a gate's rate is cut by up to this much under pressure, and otherwise grows by up to that much.
	gateCut, gateGrowth = 0.75, 1.15
	// Relief takes seconds to show, so a rate is cut much too far. It comes back in a few, up to a part of the rate at which the trouble began.
	reboundSeconds, safePart = 4, 0.75
	// safeHalfLife is in seconds. Trouble that comes back while a gate is still nearly shut says little of what is safe.
	safeHalfLife = 30
	// dammedPerSecond is about what gets through of a large relay's mail, while it is taken for part of a flood.
	dammedPerSecond = 4 * quota.MeanPerSecond
	// leastPerSecond keeps a rate from falling so far that it would take minutes to grow back.
	leastPerSecond = 0.2
	// latePerSecond is the least for late editions alone. Liars can keep theirs back, and a fast clock makes all seem late.
	latePerSecond = quota.MeanPerSecond / 2
	// paceSeconds is about how far back a relay's usual rate is reckoned.
	paceSeconds = 10
	// slack is how many times the usual rate a limit must reach to be lifted.
	slack = 4
	// burstSeconds is how much of the largest relay's mail may come at once.
	burstSeconds = 2
	// mostOverdraft lets a batch that has begun be taken whole. A larger one gets through in parts, since repeats are free.
	mostOverdraft = 512
)

// gate slows a relay down while the network is overloaded. Promise 1 is owed for all
// that is accepted, so it is better to refuse early. Every relay is slowed in proportion
// to its own rate, and let back up by degrees, or their queues would overload it again.
type gate struct {
	limit  float64 // a second; 0 for the largest relay's rate
	credit float64 // a batch may overdraw it
	shut   bool
	easing bool    // the last tick saw no overload
	safe   float64 // the rate that it comes back to quickly
	pace   float64
	taken  int // since the last tick
	ticked time.Duration
}

func (g *gate) tick(now time.Duration, pressure, least float64) {
	elapsed, taken := min(now-g.ticked, time.Second).Seconds(), float64(g.taken)
	g.pace += (taken - g.pace*elapsed) / paceSeconds
	g.ticked, g.taken = now, 0
	overloaded, step := pressure > 0, elapsed*math.Abs(pressure)
	if g.safe *= math.Exp2(-elapsed / safeHalfLife); overloaded && g.easing {
		g.safe = max(g.safe, safePart*g.pace)
	}
	switch g.easing = !overloaded; {
	case overloaded && g.limit == 0:
		g.limit, g.credit = max(g.pace, least), taken
	case overloaded:
		g.limit = max(min(g.limit, g.pace)*math.Pow(gateCut, step), min(g.limit, least))
	case g.credit >= 0 && g.limit > slack*g.pace:
		g.limit = 0
	case g.limit > 0:
		g.limit = max(g.limit*math.Pow(gateGrowth, step), min(g.limit+g.safe*step/reboundSeconds, g.safe))
		if g.credit < 0 { // At a limit that has been cut, one batch could take minutes to pay for.
			g.credit *= math.Pow(gateCut, elapsed)
		}
	}
	rate, burst := g.limit, g.limit
	if g.limit == 0 { // The jury's troubles take seconds to show, so there is always some limit.
		rate, burst = quota.LargestPerSecond, burstSeconds*quota.LargestPerSecond
	}
	g.credit = min(g.credit+rate*elapsed-taken, burst)
	g.shut = g.credit < 0
}

func (g *gate) refuses() bool { return g.shut || float64(g.taken) >= g.credit+mostOverdraft }

// Tick decides whether to take sightings until the next tick, and mends the dates of those that a wrong clock took.
func (h *Holder) Tick(current uint64) {
	if g := &h.gate; h.Damming() && h.Flood.Blames(h.Self) && (g.limit == 0 && g.pace > dammedPerSecond/2 || g.limit > dammedPerSecond) {
		g.limit = dammedPerSecond // Members would put off the rest, and its part in real campaigns would queue behind that.
	}
	least := float64(latePerSecond)
	if h.Overloaded() {
		least = leastPerSecond
	}
	h.gate.tick(h.Now.Mono, h.Pressure(), least)
	h.redate(current)
}
