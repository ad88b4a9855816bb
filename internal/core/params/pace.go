package params

import "time"

// The pace: see flow.Pacer. journal/strain.md and journal/pace.md have what other values did.
const (
	// TopPace is the most reports that a holder sends in a second. It leaves room for a retry of each that it takes.
	TopPace = 2 * MailPerSecond
	// LeastPaceShare of the planned mail goes whatever the neighbours say, or StarvedFactor times less if the peer's own ticks are late.
	LeastPaceShare = 1.0 / 4
	StarvedFactor  = 16
	// A pace of LoosePace times the mean holder's rate holds little mail back.
	LoosePace = 3
	// A pace of HeldMail times the planned mail holds large relays back. Recounts then give way to late listings.
	HeldMail = 8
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
	// a sync's length, the age of the last pulse or head, and a tick's lateness. Each is well short of what would make a peer stale.
	LateMessage = Heartbeat / 2
	LateListing = Stuck + Heartbeat/2
	LateSync    = Lag / 2
	LateList    = 2 * Idle
	LateTick    = 3 * Tick
)
