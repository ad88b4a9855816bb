package window

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// The window has three of an item's four reports, and so has the member. Relay 0 has used up its share.
func TestAReportWithoutRoomStillCompletesACount(t *testing.T) {
	for _, order := range [][]roster.ID{{2, 3, 0}, {0, 2, 3}} {
		w := newTown(t, 5, 100)
		w.file(w.net.Report(item, 1, 1))
		w.passEpochs(6)
		h := w.houses[w.net.Layout.At(0, 0)]
		segment, _ := h.store.open(w.epoch())
		h.store.reports, segment.shares[0] = partnersPool, 2*half
		var grown []role.Growth
		for _, holder := range order {
			w.file(w.net.Report(item, holder, w.epoch()))
			grown = h.Tick(w.now(h), w.heard, true).Grown
		}
		if h.Refused != 1 || !slices.Contains(grown, role.Growth{Item: item, Epoch: w.epoch()}) {
			t.Errorf("after the reports of %v, of which %d had no room, the prover is told of %v", order, h.Refused, grown)
		}
	}
}

// The window keeps a renewal under its original's date. Only the member knows that it is fresh.
func TestOldReportsThatComeAfterARenewalCompleteACountOfItsEpoch(t *testing.T) {
	w := newTown(t, 5, 100)
	w.passEpochs(20)
	w.restartAll()
	h := w.houses[w.net.Layout.At(0, 0)]
	w.file(w.net.Report(item, 0, 2).Renew(w.net.Version.Network, w.net.Key(0), w.wall))
	h.Tick(w.now(h), w.heard, true)
	kept, _ := h.take(w.now(h), half, w.net.Reports(item, 4, 2)[1:])
	if h.noteGrowth(w.now(h), item, 2); len(kept) != 3 || !slices.Contains(h.out.Grown, role.Growth{Item: item, Epoch: w.epoch()}) {
		t.Errorf("after %d more reports, the prover is told of %v", len(kept), h.out.Grown)
	}
}
