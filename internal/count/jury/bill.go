package jury

import "tallyfold.org/tallyfold/internal/count/proof"

const (
	// heavyBytes bounds the heavy proofs in a proposal. Liars would otherwise use all the room that is left, and every juror's time.
	heavyBytes = 32 << 10
	// heavyTimes is well above what holders of real mail pay, compared with the median peer.
	heavyTimes = 3
)

// heavyAbove returns the level past which a proof is heavy.
func (e *Editor) heavyAbove() int {
	return max(e.leastHeavy(), heavyTimes*e.bills.Median(e.Layout.Roster.Len()))
}

func (e *Editor) leastHeavy() int { return proof.LoudAt(e.Genesis.Epoch) / 2 }

// flooding says whether an urgent proof is to get only a trickle of an editor's checks. It takes both
// signs: liars can add to a relay's load by claiming its mail, and to its bill by padding a proof.
func (e *Editor) flooding(p *pending) bool {
	return p.level > e.leastHeavy() && e.load.Loud(p.Item, p.Holders(), proof.LoudAt(e.Genesis.Epoch)/2)
}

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
