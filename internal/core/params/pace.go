package params

import "time"

// The pace: see flow.Pacer. journal/pace.md has what other values did.
const (
	// TopPace is the most reports that a holder sends in a second. It leaves room for a retry of each that it takes.
	TopPace = 2 * MailPerSecond
	// LeastPaceShare of the planned mail goes however pressed a network is.
	LeastPaceShare = 0.25
	// PaceEvery is how often a peer sets its pace. An idle link brings a word no oftener.
	PaceEvery = Heartbeat
	// PressedFor is for how long a peer stays pressed after the last sign of it.
	PressedFor = 10 * time.Second
	// MaxStretch is how many times slower the clock of progress runs meanwhile.
	MaxStretch = 4
	// LateTick, LateMessage and LateListing are those signs: the mean time between ticks, a message's wait
	// for its turn, and a plain listing's at a juror. Each is well short of what would make a peer stale.
	LateTick    = 3 * Tick
	LateMessage = 2 * LongTick
	LateListing = Stuck
	// NamesPerTry is how many names in a probe take as much of the pace as one report.
	NamesPerTry = 32
)
