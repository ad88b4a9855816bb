package prover

import (
	"math"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Liars can make an unstamped item that no editor will take. Nothing else ends a member's
// tries, so these rules keep such an item from being the first of every turn, and filling it.

// note remembers a proof that this member has made.
func (w *watch) note(made proof.Proof) {
	if cost := made.Cost(); cost > 0 {
		w.proved, w.spent = made.Holders(), w.spent+cost
	}
}

// backers returns the holders that an item is judged by. Until it has been proved they are unchecked,
// and quiet names may have been forged; a signed copy that is in no proof is never checked.
func (w *watch) backers(c candidate) []roster.ID {
	if w.proved != nil {
		return w.proved
	}
	return c.holders
}

// loads returns what an item's holders are chosen by. Suspects come last, however
// few items they share: a real campaign that was proved by their names would pass for part of their flood.
func (p *Prover) loads(item evidence.Item, holders []roster.ID) proof.Load {
	if !p.Flood.Flooded() {
		return p.load
	}
	loads := make(proof.Load, len(holders))
	for _, id := range holders {
		if loads[id] = p.load[id]; p.Floods(item, id) {
			loads[id] += math.MaxInt / 2
		}
	}
	return loads
}

// grades is into how many steps the loads up to a loud one are cut. Most real items are on the first, and
// take turns by age: were they ranked finely, every member would prove the same few, and none the last.
const grades = 4

func (p *Prover) grade(c candidate, w *watch) int {
	step := p.loudAt() / grades
	grade := p.load.Mean(c.item, w.backers(c), p.Threshold) / step * step
	if p.Floods(c.item, w.backers(c)...) {
		grade += p.loudAt()
	}
	return grade
}

// weigh says which item goes first: the lightest. Each proof of one puts it back, as if a listing's holders had borne the cost.
func (p *Prover) weigh(c candidate, w *watch) int {
	weight := p.grade(c, w) + w.spent/p.Threshold
	if c.news != proof.Urgent && !p.pressing(w) {
		weight += proof.GrowthWeight
	}
	return weight
}

func (p *Prover) loud(c candidate) bool {
	w := p.watched[c.item]
	return p.Floods(c.item, w.backers(c)...) || p.load.Loud(c.item, w.backers(c), p.loudAt())
}

// mostLoud returns how many loud items a turn may have. Every member's trickle together would be more than the jury can spare in a flood.
func (p *Prover) mostLoud() int {
	if !p.Flood.Flooded() {
		return loudPerTurn
	}
	if p.Random.IntN(floodedTurns) == 0 {
		return 1
	}
	return 0
}

// loudAt allows for chance, since a committee sees only a part of each holder's items.
func (p *Prover) loudAt() int { return 4*proof.LoudAt(p.Genesis.Epoch)/p.Layout.Committees() + 8 }

// bulky says whether a proof would take most of a turn if it were repeated on several lanes.
func bulky(made proof.Proof) bool {
	return made.Item.Scheme() == evidence.DKIM && made.Size() > shortProofBytes
}
