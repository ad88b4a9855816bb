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
	Strain float64
	// Pressed and Starved are as in Metronome. CutOff says that it is spared work, so low strain shows nothing.
	Pressed, Starved, CutOff bool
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
	// Tight says that it has little room now, and that its neighbours hold mail back too.
	Tight bool

	gap float64 // the seconds between a holder's reports that it can afford, once its backlog has gone
	// carried is the mean of the last few turns' Signs.Carried, and peak the most that this has lately been.
	carried, peak float64

	starved    float64 // by how much the least pace is divided
	pressedFor time.Duration
}

// Holds says whether mail is held back, if a quarter of the neighbours can afford some pace.
func (p *Pacer) Holds(few Pace) bool { return few.PerSecond() < params.LoosePace*p.carried }

// Set ends a turn.
func (p *Pacer) Set(s Signs) {
	if p.starved = p.starved / 2; s.Starved {
		p.starved = params.StarvedFactor
	}
	least := params.LeastPaceShare * s.Planned / max(1, p.starved)
	const turnsAveraged, fading = 4, 0.96
	p.carried += (s.Carried - p.carried) / turnsAveraged
	p.peak = max(p.peak*fading, p.carried, s.Carried/2, least)

	if p.pressedFor += params.PaceEvery; !s.Pressed {
		p.pressedFor = 0
	}
	most := PaceOf(1.9 * p.Pace.PerSecond()) // A backlog must not go all at once.
	if s.Pressed {
		p.Pace = min(max(s.Most, most), PaceOf(least))
	} else { // Liars can be most of one peer's neighbours, or the quarter that says most.
		p.Pace = min(max(s.Few, min(p.Word, p.Pace), most), PaceOf(s.Planned))
	}
	if p.Tight = s.Pressed && s.Strain > 0.7 && s.Most.PerSecond() < 2*params.LoosePace*p.peak; s.CutOff && s.Pressed { // All that the cut holds up will come at once.
		p.gap, p.Word = max(p.gap, 1/s.Planned), max(p.Word, PaceOf(s.Planned))
		return
	}
	p.Word = PaceOf(max(least, p.afford(s)))
	// When all holders surge together, their words wait behind their mail.
	if s.Carried > 2*s.Planned && s.Strain > 1 && p.pressedFor <= params.Lag {
		p.Pace = max(p.Pace, min(p.Word, PaceOf(s.Planned)))
	}
}

// afford returns the word: a rate that moves slowly towards a strain of one, and a brake on it that acts at once.
// Each step is a part of the mean holder's gap, so a rate that holds hardly anyone back falls, and rises, quickly.
func (p *Pacer) afford(s Signs) float64 {
	const step, easy, nearPeak = 0.1, 0.9, 0.8
	strain := min(s.Strain, 2)
	gap := max(p.gap, math.Sqrt(p.gap/max(p.Pace.PerSecond(), p.peak))) // A rate far above the pace has not been tried.
	gap = max(gap+step*(strain-1)/p.peak, gap/math.Sqrt2, 1.0/params.TopPace)
	if s.Pressed && strain > easy {
		gap = max(gap, strain/params.LoosePace/max(p.peak, s.Carried))
	} else if !s.Starved && p.starved > 1.0/64 { // Starvation has just ended. Machines are chosen to carry the planned mail.
		gap = min(gap, max(p.gap/math.Sqrt2, 1/s.Planned))
	}
	p.gap = min(gap, 1/(nearPeak*p.peak)) // It must not go on falling while a backlog drains.
	rate := 1 / p.gap / max(1, s.Strain*s.Strain)
	if s.Loud > max(2*s.Planned, 1.5*p.Pace.PerSecond(), 2*s.Carried) { // Liars need not keep the pace. To go far under their rate would give them the others' share.
		return max(rate, s.Loud/2)
	}
	return rate
}
