package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// usurpers returns liars who hold an item's home, and as many seats elsewhere as makes them a third.
// It also returns the honest members of the item's first few committees, and all other peers.
func (w *world) usurpers(item evidence.Item, committees int) (liars, keepers, others []roster.ID) {
	home := w.firstCommittees(item, 1)
	liars = slices.Clone(home[:w.Layout.Majority(w.Assign(item).Home)])
	for i, id := range w.others(w.Roster.Len()-len(home), home) {
		if i%7 == 0 || i%7 == 3 && len(liars) < w.Roster.Len()/3-1 {
			liars = append(liars, id)
		}
	}
	keepers = slices.DeleteFunc(w.firstCommittees(item, committees), func(id roster.ID) bool { return slices.Contains(liars, id) })
	return liars, keepers, w.others(w.Roster.Len()-len(liars)-len(keepers), liars, keepers)
}

// usurp has liars bury an item and give receipts for it, while its honest keepers die.
func (w *world) usurp(item evidence.Item, liars, keepers []roster.ID) {
	w.bury(item, liars)
	w.kill(keepers...)
}

func TestReportsSlidePastDeadKeepersThoughAThirdAnswerForThem(t *testing.T) {
	for name, tc := range map[string]struct{ committees, early int }{
		"the home and its twin":       {2, 0},
		"and the next fallback":       {3, 0},
		"after three have been saved": {2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 130, 20*time.Second)
			item := w.claimAt(0)
			liars, dead, honest := w.usurpers(item, tc.committees)
			w.save(item, honest[:tc.early]...)
			w.usurp(item, liars, dead)
			w.save(item, honest[tc.early:4]...)
			w.wantListed(item, honest[4], 4)
		})
	}
}

// No one path brings over two thirds of the holders, and most come once the item is listed.
func TestReportsThatHaveSlidAreCountedInFull(t *testing.T) {
	const holders = 40
	w := newTown(t, 130, 20*time.Second)
	item := w.claimAt(0)
	liars, dead, honest := w.usurpers(item, 2)
	w.usurp(item, liars, dead)
	w.save(item, honest[:4]...)
	w.wantListed(item, honest[0], 4)
	w.Drop(w.onPaths(func(holder roster.ID, path int) bool {
		return (slices.Index(honest, holder)+path)%3 == 0 // Among so few peers, some paths have no liar.
	}))
	w.save(item, honest[4:holders]...)
	w.await("the full count", 2*w.Genesis.Epoch, func() bool {
		entry, _ := w.peers[honest[0]].List().Lookup(item)
		return entry.Count >= holders*15/16
	})
}

// Each path brings two of the four holders, so no member alone has enough to wake the item.
func TestReportsThatSlideOnDifferentPathsMeet(t *testing.T) {
	w := newTown(t, 130, 20*time.Second)
	item := w.claimAt(0)
	liars, dead, honest := w.usurpers(item, 2)
	w.usurp(item, liars, dead)
	w.Drop(w.onPaths(func(holder roster.ID, path int) bool { return (slices.Index(honest, holder)+path)%2 == 0 }))
	w.save(item, honest[:4]...)
	w.wantListed(item, honest[4], 4)
}
