package params

import "time"

// The pace at which a peer takes mail, and the tempo. journal/strain.md and journal/pace.md have what other values did.
const (
	// TopPace is the most reports that a holder can have saved in a second. It leaves room to catch up.
	TopPace = 2 * MailPerSecond
	// LeastPaceShare of the planned mail is taken even while the machines are overfull.
	LeastPaceShare = 1.0 / 4
	// PaceEvery is how often a peer sets its pace. A link brings a word no oftener.
	PaceEvery = Heartbeat / 2
	// PressedFor is for how long a peer stays pressed after the last sign of it.
	PressedFor = 10 * time.Second
	// MaxTempo is how many times longer ticks, beats and turns can become. A listing then takes about five seconds.
	MaxTempo = 4
	// MaxStretch is how many times slower the clock of progress runs meanwhile.
	MaxStretch = 4
	// A peer needs a tempo of as many times LateStep as its ticks are late. Over PressedTempo it also puts off what can wait.
	LateStep     = 5 * time.Millisecond
	PressedTempo = 2
	// Once most neighbours need over CopingTempo, first listings are slowed like all else.
	CopingTempo = 3.5
	// TempoEase is how far the tempo comes back in a turn: all the way in 15 s.
	TempoEase = 0.1
	// These make a strain of one: a message's wait for its turn, a plain listing's at a juror,
	// a sync's length, and a tick's lateness. Each is well short of what would make a peer stale.
	LateMessage = Heartbeat / 2
	LateListing = Stuck + Heartbeat/2
	LateSync    = Lag / 2
	LateTick    = 3 * Tick
)
