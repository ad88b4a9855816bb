package liar

import (
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// adopt signs an excerpt as a liar's own.
func (l *Liar) adopt(item evidence.Item, cut []byte, holder roster.ID) []byte {
	return evidence.NewDKIM(l.cfg.Network, l.den.keys[holder](), item.Fingerprint(), cut, holder, l.now.Wall)
}

// disguise tries to pass an excerpt off as that of another copy.
func (l *Liar) disguise(cut []byte) []byte {
	cut = slices.Clone(cut)
	end := slices.IndexFunc(cut, func(b byte) bool { return b < 0x80 })
	switch trick := l.random.IntN(4); {
	case trick == 0 && end >= 0: // The key's length in a longer varint: other bytes, and still true.
		cut[end] |= 0x80
		return slices.Insert(cut, end+1, 0)
	case trick == 1: // Another tag, for another signed hash.
		return append(cut, ';', byte('A'+l.random.IntN(26)), '=')
	}
	return cut
}
