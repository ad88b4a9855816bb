package flow

import (
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
)

// Pace is how many reports a second one holder may send.
// It counts steps down from params.TopPace, so the greater of two is the slower.
type Pace uint8

const stepsPerHalving = 16

// drainedAfter is how many calm turns show that a backlog has gone.
const drainedAfter = 2

// PaceOf returns the pace that is nearest to a rate.
func PaceOf(perSecond float64) Pace {
	steps := math.Round(stepsPerHalving * math.Log2(params.TopPace/perSecond))
	return Pace(min(max(0, steps), math.MaxUint8))
}

// PerSecond returns the pace as a rate.
func (p Pace) PerSecond() float64 { return params.TopPace * math.Exp2(-float64(p)/stepsPerHalving) }

func (p Pace) slowerBy(steps int) Pace { return Pace(min(max(0, int(p)+steps), math.MaxUint8)) }

// Signs is what a peer has seen in one turn, which lasts params.PaceEvery.
type Signs struct {
	// Most is the pace that most neighbours can afford, and Few that which a quarter can.
	Most, Few Pace
	// Behind says that the peer has not kept up. CutOff says that it has been spared work, so keeping up shows nothing.
	Behind, CutOff bool
	// LateTicks presses a peer. But less mail does not mend all of its causes, so it slows the pace only soon after Behind.
	LateTicks bool
	// Swamped says that more listings are overdue at its jury than a ballot holds. Each is sent again, so that does not drain by itself.
	Swamped, Starved bool
	// Flooded says that most reports came from holders who send over twice the pace. To slow it would give those the others' share.
	Flooded bool
	// Punctual says that it has hardly missed a tick, and so has time to spare.
	Punctual bool
	// Carried is the reports a second that it has taken from the mean holder, and Planned what the roster expects.
	Carried, Planned float64
}

// A Pacer is the flow control. Each peer gives its word for the pace that it can afford, and goes by its neighbours'.
// So holders slow down alike, which an item with several needs, and a lying third cannot set the pace.
//
// The zero value is that of a peer that keeps up.
type Pacer struct {
	Pace, Word Pace
	// Pressed says that the peer has lately been behind, or had late ticks.
	Pressed bool
	// Lost is how far the clock of progress has fallen behind the monotonic one.
	Lost time.Duration

	// calm counts the turns in a row in which it has kept up, and behind the others since it was last drained.
	behind, calm int
	// capacity is the mean of Signs.Carried over so many turns in which the peer has been pressed.
	capacity float64
	turns    int
	tickedAt time.Duration
	// waryUntil is until when late ticks count as being behind.
	waryUntil, pressedUntil, floodedUntil time.Duration
}

// Tick keeps the clock of progress.
func (p *Pacer) Tick(now time.Duration) {
	if passed := now - p.tickedAt; p.Pressed {
		p.Lost += passed - passed/params.MaxStretch
	}
	p.tickedAt = now
}

// Set ends a turn.
func (p *Pacer) Set(s Signs) {
	if s.Behind {
		p.waryUntil = p.tickedAt + params.PressedFor/2
	}
	if s.Behind || s.LateTicks || s.CutOff && p.Pressed {
		p.pressedUntil = p.tickedAt + params.PressedFor
	}
	if s.Flooded {
		p.floodedUntil = p.tickedAt + params.PressedFor
	}
	p.Pressed = p.tickedAt < p.pressedUntil
	if behind := s.Behind || s.LateTicks && p.tickedAt < p.waryUntil; behind && !s.Flooded {
		p.behind, p.calm = p.behind+1, 0
	} else if p.calm++; p.calm > drainedAfter {
		p.behind = 0
	}
	p.gauge(s.Carried)

	// A backlog keeps a peer behind while it drains. The pace must not go on falling for all that time.
	// But a starved processor takes in far more reports than it can see listed.
	const drainingShare = 0.7
	least := PaceOf(params.LeastPaceShare * s.Planned)
	if s.LateTicks {
		least = PaceOf(s.Planned / 64)
	}
	if !s.LateTicks && !s.Swamped {
		least = min(least, PaceOf(drainingShare*p.capacity))
	}
	s.Most = min(s.Most, least)
	p.Word, p.Pace = min(p.nextWord(s), least), s.Most
	if !p.Pressed { // Liars can be most of one peer's neighbours, or the quarter that says most.
		p.Pace = min(max(s.Few, p.Word), PaceOf(s.Planned))
	}
}

func (p *Pacer) gauge(carried float64) {
	const turnsAveraged = 30
	if !p.Pressed {
		p.capacity, p.turns = 0, 0
		return
	}
	p.turns = min(p.turns+1, turnsAveraged)
	p.capacity += (carried - p.capacity) / float64(p.turns)
}

// nextWord moves by small steps at first, so that the pace stays near what the network can carry.
func (p *Pacer) nextWord(s Signs) Pace {
	if s.CutOff && p.Pressed { // All that the cut holds up will come at once.
		return max(p.Word, PaceOf(s.Planned))
	}
	if p.calm == 0 {
		const steepestCut = 2
		word := s.Most.slowerBy(min(p.behind, steepestCut))
		if s.Starved {
			return max(word, PaceOf(0.5*s.Carried))
		}
		if p.tickedAt < p.floodedUntil {
			return word
		}
		if s.Swamped {
			word = s.Most.slowerBy(stepsPerHalving)
		}
		// A pace far above the mean holder's rate holds few back. So the first cuts go straight to so many times that.
		ceilings := [...]float64{8, 4, 2, 1.5}
		return max(word, PaceOf(ceilings[min(p.behind, len(ceilings))-1]*max(s.Carried, params.LeastPaceShare*s.Planned)))
	}
	// It rises from the peer's own word, since on a crowded machine peers are behind by turns, and seldom most at once.
	word := max(s.Most, p.Word)
	if !p.Pressed { // Or liars and a few slow peers could be a median that never rises.
		word = max(s.Few, p.Word)
	}
	word = word.slowerBy(-min(p.calm, s.steepestRise(word)))
	// The pace falls too far while a backlog drains. Once that has gone it comes straight back.
	const nearCapacity = 0.85
	if p.calm >= drainedAfter {
		word = min(word, PaceOf(nearCapacity*p.capacity))
	}
	return word
}

// steepestRise returns by how many steps a word may rise. A backlog goes at any pace, and takes seconds to show as too much.
func (s Signs) steepestRise(word Pace) int {
	switch holdsFewBack := word.PerSecond() > 4*s.Carried; {
	case holdsFewBack && !s.Flooded:
		return stepsPerHalving
	case s.Punctual, s.Flooded:
		return 3
	}
	return 1
}
