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

// PaceOf returns the pace that is nearest to a rate.
func PaceOf(perSecond float64) Pace {
	steps := math.Round(stepsPerHalving * math.Log2(params.TopPace/perSecond))
	return Pace(min(max(0, steps), math.MaxUint8))
}

// PerSecond returns the pace as a rate.
func (p Pace) PerSecond() float64 { return params.TopPace * math.Exp2(-float64(p)/stepsPerHalving) }

// Signs is what a peer has seen in one turn, which lasts params.PaceEvery.
type Signs struct {
	// Most is the pace that most neighbours can afford, and Few that which a quarter can.
	Most, Few Pace
	// Strain is the longest that work has waited anywhere in the peer, over how long it may.
	Strain, Tick float64
	// Starved says that its own ticks are late. CutOff says that it is spared work, so low strain shows nothing.
	Starved, CutOff bool
	// These are reports a second. Carried is what it has taken from the mean holder, and Planned what the roster expects.
	// Half of all came from holders who sent Loud or more.
	Carried, Planned, Loud float64
}

// A Pacer is the flow control. Each peer gives its word for the pace that would bring its strain to one, and goes by
// its neighbours' words. So holders slow down alike, which an item with several needs, and a lying third cannot set the pace.
//
// The zero value is that of a peer that keeps up.
type Pacer struct {
	Pace, Word Pace
	// Pressed says that the peer has lately been strained or starved.
	Pressed bool
	// Lost is how far the clock of progress has fallen behind the monotonic one.
	Lost time.Duration

	gap           float64 // the word, as the seconds between a holder's reports
	peak, Stretch float64
	carried       float64 // the mean of the last few

	tickedAt, pressedUntil, starvedUntil time.Duration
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
	const turnsAveraged = 4
	p.carried += (s.Carried - p.carried) / turnsAveraged
	// A peer that keeps up only because work is kept from it stays pressed.
	spared := s.CutOff || s.Few.PerSecond() < params.LoosePace*p.carried
	if s.Strain > 1 || s.Starved || p.Pressed && spared {
		p.pressedUntil = p.tickedAt + params.PressedFor
	}
	if s.Starved {
		p.starvedUntil = p.tickedAt + params.PressedFor
	}
	least := params.LeastPaceShare * s.Planned
	if p.tickedAt < p.starvedUntil {
		least = params.StarvedPaceShare * s.Planned
	}
	if p.Pressed = p.tickedAt < p.pressedUntil; p.Pressed {
		p.Pace = min(s.Most, PaceOf(least))
	} else { // Liars can be most of one peer's neighbours, or the quarter that says most.
		p.Pace = min(max(s.Few, p.Word), PaceOf(s.Planned))
	}
	if s.CutOff && p.Pressed { // All that the cut holds up will come at once.
		p.gap = max(p.gap, 1/s.Planned)
		p.Word = max(p.Word, PaceOf(1/p.gap))
	} else {
		p.steer(s, least)
	}
	p.Stretch = min(params.MaxStretch, max(1, p.Stretch*0.93, s.Strain*xst, s.Tick*2*xst))
	if !p.Pressed {
		p.Stretch = 1
	}
}

var xa, xp, xdecay, xlo, xtarget, xst = float64(0.08), float64(2), float64(0.96), float64(0.8), float64(1), float64(1)

func (p *Pacer) steer(s Signs, least float64) {
	const easy = 0.4
	p.peak = max(p.peak*xdecay, p.carried, s.Carried/2, least)
	s.Strain /= xtarget
	strain := min(s.Strain, 2)
	gap := max(p.gap, math.Sqrt(p.gap/max(p.Pace.PerSecond(), p.peak))) // A word far above the pace has not been tried.
	gap = max(gap+xa*(strain-1)/p.peak, gap/math.Sqrt2, 1.0/params.TopPace)
	if p.Pressed && s.Strain > easy {
		gap = max(gap, strain/params.LoosePace/p.peak)
	}
	p.gap = min(gap, 1/max(least, xlo*p.peak))
	if s.Loud > max(2*s.Planned, 1.5*p.Pace.PerSecond()) { // Liars need not keep the pace. To go far under their rate would give them the others' share.
		least = s.Loud / 2
	}
	p.Word = PaceOf(max(least, 1/p.gap/math.Pow(max(1, s.Strain), xp)))
}
