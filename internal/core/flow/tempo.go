package flow

import (
	"cmp"
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
)

// A TempoWord is a tempo as a heartbeat says it.
type TempoWord uint8

const wordsPerTempo = 16

// starvedWord asks for more than the slowest tempo.
const starvedWord = params.MaxTempo * wordsPerTempo

// A Metronome sets a peer's tempo, and the length and the budget of its ticks.
//
// It needs no clock of its own. A driver begins each tick as long after the last as it was asked to, so
// whatever more has passed was spent waiting for a core, or in the last tick. Liars cannot feign that on a machine with room.
//
// The zero value is that of a peer that keeps up.
type Metronome struct {
	// Lost is how far the clock of progress has fallen behind the monotonic one.
	Lost time.Duration
	// Late is by how much ticks have been so, in about the last second.
	Late time.Duration
	// Work is this tick's budget for messages.
	Work params.Work

	// These are tempos, less one: what its late ticks call for, what all its waits do, and what most neighbours ask for.
	crowding, need, heard float64
	// room is what a tick can spend on messages and still be short, and spent the most that one has lately used.
	room, spent params.Work

	tickedAt, asked             time.Duration
	awaitedUntil, troubledUntil time.Duration
}

// Tick notes that a tick begins, and whether much mail has come since the last.
func (m *Metronome) Tick(now time.Duration, tookMail bool) {
	gap, length := now-m.tickedAt, max(params.Tick, m.asked)
	m.tickedAt, m.Lost = now, m.Lost+gap-time.Duration(float64(gap)/m.stretch())
	late := min(max(0, gap-length), 4*(m.Late+params.LateStep)) // One pause shows nothing.
	m.Late += time.Duration(float64(late-m.Late) * min(1, (length+m.Late).Seconds()))

	// Heartbeats stay on time, and a flood waits in the fair queues.
	const quickest = 2 // On a crowded machine gaps vary much, and the long ones alone must not set it.
	long := params.LongTick
	if tookMail { // That had its part of the gap, and would otherwise get all that the budget gives up.
		long += length - params.Tick
	}
	if gap > long {
		m.room = m.Work // What took too long may have been far less than a full budget.
	}
	room := float64(cmp.Or(m.room, params.TickWork)) * min(quickest, float64(long)/float64(gap))
	m.room = max(params.LeastWork, params.Work(min(room, (1+m.crowding)*float64(params.TickWork))))
	// An idle peer cannot tell how slow it has become, and a full tick might last long enough to count as a pause.
	m.Work = min(m.room, max(params.FirstWork, 2*m.spent))
}

// Spend notes how much of Work was used.
func (m *Metronome) Spend(work params.Work) { m.spent = max(work, m.spent*63/64) }

// Await notes that listings wait for this peer's ticks. Such peers are few, and have half of a listing's hops, so their ticks stay short while they cope.
func (m *Metronome) Await() { m.awaitedUntil = m.tickedAt + params.BallotLife }

// HasTime says that no listing waits for this peer's ticks, and that none of those has lately had much to do.
func (m *Metronome) HasTime() bool { return m.tickedAt >= m.awaitedUntil && m.spent < params.FirstWork }

// Next returns how long after this tick the next should begin. A longer tick saves only CPU, so only a want of that makes it so.
// A peer may doze if no tick has lately had much to do.
func (m *Metronome) Next(mayDoze bool) time.Duration {
	if m.asked = params.Tick; !m.Coping() || m.tickedAt >= m.awaitedUntil {
		m.asked += time.Duration(m.crowding * float64(params.Tick))
	}
	if mayDoze && m.spent < params.FirstWork {
		m.asked = max(m.asked, 2*params.Tick)
	}
	return m.asked
}

// Set ends a turn, which lasts params.PaceEvery, and returns the tempo that this peer needs.
// strained says that work waits for too long, and spared that the peer is given less than there is.
func (m *Metronome) Set(most TempoWord, strained, spared bool) TempoWord {
	const justPressed = params.PressedTempo - 0.75
	m.crowding = min(params.MaxTempo-1, max(0, float64(m.Late)/float64(params.LateStep)-1, m.crowding-2*params.TempoEase))
	if strained || spared || m.Starved() || 1+m.heard > params.CopingTempo {
		m.troubledUntil = m.tickedAt + params.Lag
	}
	if strained { // One hiccup should cost little.
		m.need += justPressed
	} else if !spared || m.need > justPressed || !m.Pressed() {
		m.need -= params.TempoEase
	}
	m.need, m.heard = min(params.MaxTempo-1, max(m.need, m.crowding)), float64(most)/wordsPerTempo
	if m.Starved() {
		return starvedWord
	}
	return TempoWord(math.Round(m.need * wordsPerTempo))
}

// Tempo returns the one that it goes by. Liars can be most of one peer's neighbours, so those can no more than double it.
func (m *Metronome) Tempo() float64 {
	return max(1+m.need, min(1+m.heard, 2*(1+m.need), params.MaxTempo))
}

// Pressed says that a slower tempo is not enough.
func (m *Metronome) Pressed() bool { return m.Tempo() > params.PressedTempo }

// Crowded says that ticks have lately had to wait for a core.
func (m *Metronome) Crowded() bool { return m.crowding > 0 }

// Coping says that the peer is crowded, but that the tempo has more to give, and nothing has lately waited long or been held back.
func (m *Metronome) Coping() bool { return m.Crowded() && m.tickedAt >= m.troubledUntil }

// Starved says that ticks are late even at the slowest tempo.
func (m *Metronome) Starved() bool { return m.Late > params.Tick }

// Overfull says that most neighbours are Starved too, so that only less mail can help.
func (m *Metronome) Overfull() bool { return m.Starved() && m.heard >= starvedWord/wordsPerTempo }

func (m *Metronome) stretch() float64 {
	if m.Pressed() {
		return params.MaxStretch
	}
	return m.Tempo()
}

// Slowdown returns by how much to divide the budgets of a calm tick. A long one has more only once messages have shown that more fits.
func (m *Metronome) Slowdown() float64 {
	return float64(params.TickWork) / float64(max(m.Work, min(cmp.Or(m.room, params.TickWork), params.TickWork)))
}
