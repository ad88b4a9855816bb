package liar

import (
	"slices"

	"tallyfold.org/tallyfold/internal/lab/mailing"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// ownMailing is a fake that the liars sign as a domain.
type ownMailing struct {
	mailing.Mailing
	// single has them all report one copy, so that members check it in vain: it looks widely held, and cannot be proved.
	single bool
}

// sign returns a holder's excerpt of a fake.
func (l *Liar) sign(m ownMailing, holder roster.ID) []byte {
	if m.single {
		holder = 0
	}
	return m.Delivered(int(holder), l.cfg.Genesis.Start, l.now.Wall)
}

// borrow has a liar report an honest holder's copy as its own, once for each item, so as to be the
// one that counts for it. That is no forgery, and gets it no conviction.
func (l *Liar) borrow(r evidence.Report) {
	if p := l.plot(l.epoch()); p != nil && r.Item.Scheme() == evidence.DKIM && !l.den.has(r.Holder) && !p.borrowed[r.Item] {
		p.borrowed[r.Item] = true
		l.report(p, []evidence.Report{{Item: r.Item, Holder: l.self, Evidence: l.adopt(r.Item, r.Evidence[evidence.SignedBytes:], l.self)}})
	}
}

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
