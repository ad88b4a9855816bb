package liar

import (
	"math"

	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/wire"
)

// misstatePace changes the word in a heartbeat that the core sends.
func (l *Liar) misstatePace(heartbeat *wire.Message) {
	if l.Does(trace.Throttle) {
		heartbeat.Body = route.Reword(heartbeat.Body, math.MaxUint8)
	}
	l.ignorePace(heartbeat)
}

// ignorePace has a heartbeat say that its sender can afford anything.
func (l *Liar) ignorePace(heartbeat *wire.Message) {
	if l.Does(trace.Urge) {
		heartbeat.Body = route.Reword(heartbeat.Body, 0)
	}
}
