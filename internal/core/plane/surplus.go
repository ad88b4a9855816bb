package plane

// This file keeps a pile of one item's reports out of the index, or every look at that item would go through them all.

import (
	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// isSurplus says whether a report would add nothing to the index: that has enough true ones of its item, holder, signer and shelf.
// Forgeries take none of those places, so they keep no true report out. A surplus report is still logged, served and signed for.
func (p *Plane) isSurplus(t *table, r evidence.Report) bool {
	if p.found = p.Shelves.Held(r.Item, r.Holder, t.epoch, p.found[:0]); len(p.found) < signersRows {
		return false
	}
	v := p.seat.Rules
	signer, _ := v.SignerOf(r)
	var alike []evidence.Report
	for _, place := range p.found {
		p.work -= rowWork
		other, intact := p.read(t.epoch, place.At)
		if key, _ := v.SignerOf(other); intact && other.Item == r.Item && key == signer {
			alike = append(alike, other)
		}
	}
	return len(alike) >= signersRows && (lo.Count(p.verify(alike...), true) >= signersRows || !p.verify(r)[0])
}
