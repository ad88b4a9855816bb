package sim

import (
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/peer"
)

func (w *world) newMachine(_ *node, config peer.Config, now clock.Time) (peer.Machine, error) {
	return peer.New(config, now)
}

// Attack has no effect yet: simulated liars follow the protocol.
func (w *world) Attack(trace.Line) error { return nil }
