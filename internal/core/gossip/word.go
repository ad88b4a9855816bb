package gossip

import "tallyfold.org/tallyfold/internal/network/roster"

// A word is what the owner of a set says of itself, at the end of an Inventory. The numbers are on the wire.
type word byte

const (
	behind word = iota
	complete
)

func (w word) vouches() bool { return w == complete }

func (s *Set) word() word {
	if s.Complete {
		return complete
	}
	return behind
}

// Vouches says whether a partner was Complete when it last gave an Inventory.
func (s *Set) Vouches(peer roster.ID) bool { return s.about(peer).word.vouches() }
