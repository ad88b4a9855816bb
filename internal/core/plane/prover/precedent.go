package prover

// A campaign can have reports in each of 2,016 epochs, and a plan for one of them takes all the rows of its window. The index
// alone cannot rule out an epoch where some holder has two ids, or is in no proof. So what one plan has found stands for earlier epochs.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// A precedent is what a closed epoch's plan says of the epochs before it.
type precedent struct {
	// start is the first of the rows that it speaks for.
	start int
	// proved has the ids in those rows, if they made a proof. Older rows of the same ids then add nothing.
	proved map[roster.ID]bool
	// hopeUntil is the last epoch that may do better with those rows, or 0. Only a fresh report can have been lacking.
	hopeUntil uint64
}

func precedentOf(d dossier, made plan) precedent {
	x := precedent{start: d.before(d.rules.FirstCounted(made.CountedIn))}
	if made.Count > 0 {
		x.proved = map[roster.ID]bool{}
		for _, at := range d.places[x.start:d.before(made.CountedIn+1)] {
			x.proved[at.Holder] = true
		}
	}
	if !slices.ContainsFunc(made.all, func(h holder) bool { return h.fresh }) {
		for _, r := range rowsOf(made.all) {
			x.hopeUntil = max(x.hopeUntil, r.Epoch)
		}
	}
	return x
}

// settles says whether an earlier epoch can prove no more. It must be asked about the newest first.
func (x *precedent) settles(d dossier, epoch uint64) bool {
	for first := d.before(d.rules.FirstCounted(epoch)); x.start > first; x.start-- {
		if !x.proved[d.places[x.start-1].Holder] {
			return false
		}
	}
	return epoch > x.hopeUntil
}
