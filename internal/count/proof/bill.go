package proof

import (
	"cmp"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// billedBytes is the room in a proposal that costs as much as one report.
const billedBytes = 512

// Cost returns what a proof takes of the jury, in reports. Stamps cannot be made up, and are free.
func (p Proof) Cost() int {
	if p.Item.Scheme() == evidence.Stamp {
		return 0
	}
	return max(len(p.Reports), p.Size()/billedBytes)
}

// Bills shares a jury fairly among holders. A proof's cost is paid by those of its holders who have paid
// least, as water fills the lowest places first, and the proofs that leave the lowest level go first.
//
// So liars can put only so much ahead of a proof, however they pad theirs or share their names
// out. And a large relay is no burden to an item, since its other holders pay.
type Bills struct {
	paid map[roster.ID]int
	// spared is how many of the lowest pay nothing. Or liars could claim each relay's private mail, at its expense.
	spared int
}

// NewBills is for one epoch, with its threshold.
func NewBills(threshold int) Bills { return Bills{map[roster.ID]int{}, Spared(threshold)} }

// Spared returns how many of a proof's holders pay nothing: about a quarter of a listing's.
func Spared(threshold int) int { return (threshold + 2) / 4 }

// Level returns the most that any of the payers would have paid in all, once they had paid the whole of a cost.
func (b Bills) Level(holders []roster.ID, cost int) int {
	payers, sum := b.payers(holders, cost)
	if len(payers) == 0 {
		return 0
	}
	return (sum + len(payers) - 1) / len(payers)
}

// mostShares bounds what one holder pays of a proof, in even shares. Or liars could run up a relay's bill by padding proofs of its mail.
const mostShares = 2

// Pay has some of the holders pay a cost.
func (b Bills) Pay(holders []roster.ID, cost int) {
	payers, sum := b.payers(holders, cost)
	for i, payer := range payers {
		b.paid[payer] = min((sum+i)/len(payers), b.paid[payer]+mostShares*cost/len(holders))
	}
}

// Median returns what half of so many peers have paid at least. Liars are too few to set it.
func (b Bills) Median(peers int) int {
	if len(b.paid) <= peers/2 {
		return 0
	}
	return slices.Sorted(maps.Values(b.paid))[len(b.paid)-1-peers/2]
}

// payers returns the holders who would pay, and what they would then have paid between them.
func (b Bills) payers(holders []roster.ID, cost int) (payers []roster.ID, sum int) {
	if cost == 0 {
		return nil, 0
	}
	payers = slices.SortedFunc(slices.Values(holders), func(x, y roster.ID) int { return cmp.Or(b.paid[x]-b.paid[y], cmp.Compare(x, y)) })
	payers, sum = payers[min(b.spared, len(payers)-1):], cost
	for i, payer := range payers {
		if i > 0 && b.paid[payer]*i >= sum {
			return payers[:i], sum
		}
		sum += b.paid[payer]
	}
	return payers, sum
}
