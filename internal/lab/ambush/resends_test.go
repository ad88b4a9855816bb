package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// As TestAStrandedHolderIsCounted, with all lost that is for the twin. The holder has dozens of honest neighbours through which it could reach the home.
func TestAStrandedHolderFindsANewDetour(t *testing.T) {
	w := newTown(t, 130, 20*time.Second)
	item, holder, liars, _ := w.strand()
	for w.Assign(item).Committee(1) == 3 { // That is the holder's own.
		item = w.claimAt(2)
	}
	twin := w.Layout.Members(w.Assign(item).Committee(1))
	others := w.others(4, liars, twin, w.Layout.Members(2), w.Layout.Members(3))
	w.Drop(w.boundFor(twin...))
	w.bury(item, liars)
	w.save(item, holder)
	w.save(item, others[:3]...)
	w.wantListed(item, others[3], 4)
	w.wantHolder(others[3], item, 1, holder)
}

// strandTwo has liars on every path from two of five holders to an item's home and twin, and give those two receipts. No honest peer loses a message.
func (w *world) strandTwo() (item evidence.Item, stranded, others []roster.ID) {
	item, holder, liars, _ := w.strand()
	for w.Assign(item).Committee(1) == 3 {
		item = w.claimAt(2)
	}
	twin := w.Assign(item).Committee(1)
	for path := range w.Layout.Paths() {
		if !slices.Contains(liars, w.Layout.At(3, path)) {
			liars = append(liars, w.Layout.At(twin, path))
		}
	}
	others = w.others(4, liars, w.Layout.Members(twin), w.Layout.Members(2), w.Layout.Members(3))
	// Promise 1 is owed from five holders on. The second has the same carriers as the first.
	second := slices.DeleteFunc(w.mates(holder), func(id roster.ID) bool { return slices.Contains(liars, id) })[0]
	w.bury(item, liars)
	w.save(item, holder, second)
	w.save(item, others[:3]...)
	return item, []roster.ID{holder, second}, others
}

func TestHoldersWithLiarsOnEveryPathAndTheirReceiptsAreCounted(t *testing.T) {
	w := newTown(t, 130, 20*time.Second)
	item, _, others := w.strandTwo()
	w.wantListed(item, others[3], 5)
	w.await("it to be popular", w.Genesis.Epoch, func() bool { return w.flagged(item, others[3]) })
}

func TestStrandedHoldersAreCountedThoughTheyRestartOnceTheyHaveReceipts(t *testing.T) {
	w := newTown(t, 130, 20*time.Second)
	item, stranded, others := w.strandTwo()
	if w.count(item) > 0 {
		t.Fatal("setting up: it is listed already")
	}
	w.restart(stranded...)
	w.wantListed(item, others[3], 5)
}
