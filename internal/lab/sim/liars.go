package sim

import (
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

func (w *world) gatherLiars() {
	w.den = liar.NewDen(w.signatures)
	for _, n := range w.nodes {
		if n.liar {
			w.den.Enrol(n.id, w.founded.Keys[n.id])
		}
	}
}

func (w *world) newMachine(n *node, config peer.Config, now clock.Time) (peer.Machine, error) {
	honest, err := peer.New(config, now)
	if err != nil || !n.liar {
		return honest, err
	}
	return liar.New(honest, config, w.den), nil
}

func (w *world) Attack(line trace.Line) error {
	w.den.Attack(line)
	return nil
}
