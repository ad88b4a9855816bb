package liar

import (
	"errors"
	"slices"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// maxHoarded bounds the mail that a liar keeps back; it reports any more at once.
const maxHoarded = 1 << 20

// stockpile is the mail that a hoarding liar has accepted, and kept from its core.
type stockpile struct {
	kept, released []letter
	releasedIn     uint64 // an epoch
}

type letter struct {
	item  evidence.Item
	proof []byte
}

func (s *stockpile) keep(item evidence.Item, proof []byte) bool {
	if len(s.kept)+len(s.released) >= maxHoarded {
		return false
	}
	s.kept = append(s.kept, letter{item, slices.Clone(proof)})
	return true
}

// release gives the core all that has been kept, in the middle of each epoch, so that every
// liar does it at the same moment. What the core has no room for follows as soon as it has.
func (l *Liar) release() {
	s, g, epoch := &l.stockpile, l.cfg.Genesis, l.epoch()
	if epoch > s.releasedIn && l.now.Wall.Sub(g.StartOf(epoch)) >= g.Epoch/2 {
		s.kept, s.released, s.releasedIn = nil, append(s.released, s.kept...), epoch
	}
	for ; len(s.released) > 0; s.released = s.released[1:] {
		next := s.released[0]
		if _, err := l.Peer.Observe(l.now, next.item, next.proof); errors.Is(err, peer.ErrOverloaded) {
			return
		}
	}
}
