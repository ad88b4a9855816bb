package flow

import (
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
)

// A TempoWord is a tempo as a heartbeat says it.
type TempoWord uint8

const wordsPerTempo = 16

func (w TempoWord) tempo() float64 { return 1 + float64(w)/wordsPerTempo }

// A Metronome sets a peer's tempo, and with that the length and the budget of its ticks.
//
// It needs no clock of its own. A driver begins each tick as long after the last as it was asked to, so
// whatever more has passed was spent waiting for a core, or in the last tick. Liars cannot feign that on a machine with room.
//
// The zero value is that of a peer that keeps up.
type Metronome struct {
	// Lost is how far the clock of progress has fallen behind the monotonic one.
	Lost time.Duration

	// need is the tempo that this peer needs, less one, and heard that which most of its neighbours do.
	need  float64
	heard TempoWord
	// late is by how much ticks have been so, in about the last second.
	late time.Duration
	// room is what a tick can spend on messages and still be short, and spent the most that one has lately used. That halves in about two seconds.
	room, work, spent params.Work

	tickedAt, asked time.Duration
}

// Tick notes that a tick begins.
func (m *Metronome) Tick(now time.Duration) {
	gap := now - m.tickedAt
	m.tickedAt, m.Lost = now, m.Lost+gap-time.Duration(float64(gap)/m.Stretch())
	late := min(max(0, gap-max(params.Tick, m.asked)), 4*(m.late+params.LateStep)) // One pause shows nothing.
	m.late += time.Duration(float64(late-m.late) * min(1, (m.Length()+m.late).Seconds()))

	// Heartbeats stay on time, and a flood waits in the fair queues. With less than the least, a starved machine would do little but tick.
	const quickest = 2 // On a crowded machine gaps vary much, and the long ones alone must not set it.
	if m.room == 0 {
		m.room = params.TickWork
	} else if gap > params.LongTick { // What took too long may have been far less than a full budget.
		m.room = m.work
	}
	room := float64(m.room) * min(quickest, float64(params.LongTick)/float64(gap))
	m.room = max(params.TickWork/32, params.Work(min(room, m.Tempo()*float64(params.TickWork))))
	// An idle peer cannot tell how slow it has become, and a full tick might last long enough to count as a pause.
	m.work = min(m.room, max(params.FirstWork, 2*m.spent))
}

// Length returns that of a tick.
func (m *Metronome) Length() time.Duration {
	return time.Duration(m.Tempo() * float64(params.Tick))
}

// Next returns how long after this tick the next should begin. A peer may doze if no tick has lately had much to do.
func (m *Metronome) Next(mayDoze bool) time.Duration {
	if m.asked = m.Length(); mayDoze && m.spent < params.FirstWork {
		m.asked = max(m.asked, 2*params.Tick)
	}
	return m.asked
}

// Set ends a turn, which lasts params.PaceEvery. strained says that work waits for too long, and held that mail is held back.
func (m *Metronome) Set(most TempoWord, strained, held bool) {
	const justPressed = params.PressedTempo - 0.75
	needed := max(0, float64(m.late)/float64(params.LateStep)-1)
	if strained { // One hiccup should cost little.
		needed = max(needed, m.need+justPressed)
	} else if held && m.Pressed() {
		needed = max(needed, min(m.need, justPressed))
	}
	m.need, m.heard = min(params.MaxTempo-1, max(needed, m.need-params.TempoEase)), most
}

// Word returns the tempo that this peer needs.
func (m *Metronome) Word() TempoWord { return TempoWord(math.Round(m.need * wordsPerTempo)) }

// Tempo returns the one that it goes by. Liars can be most of one peer's neighbours, so those can no more than double it.
func (m *Metronome) Tempo() float64 {
	return max(1+m.need, min(m.heard.tempo(), 2*(1+m.need), params.MaxTempo))
}

// Pressed says that a slower tempo is not enough.
func (m *Metronome) Pressed() bool { return m.Tempo() > params.PressedTempo }

// Starved says that ticks are late even at the slowest tempo.
func (m *Metronome) Starved() bool {
	return m.late > params.MaxTempo*params.LateStep
}

// Late returns by how much ticks have lately been late.
func (m *Metronome) Late() time.Duration { return m.late }

// Stretch returns how many times slower the clock of progress runs.
func (m *Metronome) Stretch() float64 {
	if m.Pressed() {
		return params.MaxStretch
	}
	return m.Tempo()
}

// Slowdown returns by how much to divide the budgets of a calm tick.
func (m *Metronome) Slowdown() float64 {
	return float64(params.TickWork) / float64(max(m.room, params.TickWork/32))
}

// Work returns this tick's budget for messages.
func (m *Metronome) Work() params.Work { return m.work }

// Spend notes how much of it was used.
func (m *Metronome) Spend(work params.Work) { m.spent = max(work, m.spent*63/64) }
