package jury

import "tallyfold.org/tallyfold/internal/count/proof"

// heavyBytes bounds the heavy proofs in a proposal. Liars would otherwise use all the room that is left, and every juror's time.
const heavyBytes = 16 << 10

// heavy says whether a proof is loud but for a few holders, and its level well above the median peer's bill. One sign
// is not enough: liars can add to a relay's load by claiming its mail, and where most relays are idle the median is 0.
func (e *Editor) heavy(p *pending, median int) bool {
	if p.level <= 2*median {
		return false
	}
	holders := e.load.Quietest(p.Holders(), len(p.Reports))
	return e.load.Loud(p.Item, holders[min(proof.Spared(e.Threshold), len(holders)-1):], e.halfLoud())
}

// flooding says whether an urgent proof is to get only a trickle of an editor's checks.
func (e *Editor) flooding(p *pending) bool {
	return e.suspect(p) || p.level > e.halfLoud() && e.load.Loud(p.Item, p.Holders(), e.halfLoud())
}

func (e *Editor) suspect(p *pending) bool {
	return e.Flood.Flooded() && e.Floods(p.Item, p.Holders()...)
}

func (e *Editor) halfLoud() int { return proof.LoudAt(e.Genesis.Epoch) / 2 }

// quote sets the level that a proof ranks by. An urgent one keeps that of its coming, so that
// what comes later cannot keep it waiting for ever; others are unchecked, and have not paid.
func (e *Editor) quote(p *pending) { p.level = e.bills.Level(p.Holders(), p.Cost()) }

func (e *Editor) weigh(p *pending) int {
	if p.urgent && !p.growth {
		return p.level
	}
	return p.level + proof.GrowthWeight
}

// bill charges for the growth in a true proposal, which only its own editor has seen before.
// Only holders whose reports were checked pay, as a lying editor may have named others.
func (e *Editor) bill(h hearing) {
	for i, checked := range h.proofs {
		if h.costs[i] > 0 && e.urgent[subject{checked.Item, checked.CountedIn}] == nil && e.wants(h.entries[i]) {
			e.bills.Pay(checked.Holders(), h.costs[i])
		}
	}
}
