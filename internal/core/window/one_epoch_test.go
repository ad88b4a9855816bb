package window

import (
	"testing"

	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func (stored) RenewedIn() []uint64 { return nil }

func TestSparesAreTakenOnTrustButNoForgeryIsCounted(t *testing.T) {
	w := newTown(t, 5, 1)
	h := w.houses[0]
	spares := NewSpares(h.seat, New(w.net.Genesis, h.store.disk, 1), stored{1: {
		w.net.Report(item, 1, 1), rulestest.Forged(w.net.Report(item, 2, 1)), rulestest.Forged(w.net.Report(item, 3, 1)), w.net.Report(item, 3, 1),
	}})
	if first, lags := spares.FirstUntaken(); !lags || first != 1 {
		t.Error("the member may forget what has not been taken")
	}
	w.passEpochs(keptEpochs)
	spares.Tick(w.now(h), true)
	if _, lags := spares.FirstUntaken(); lags {
		t.Fatal("the member must keep what has expired")
	}
	spares.store.Expire(3)
	if reports, _ := spares.Counting(item, 2); len(reports) != 2 || !reports[1].Equal(w.net.Report(item, 3, 1)) {
		t.Errorf("the true reports of holders 1 and 3 count, but it gives %v", reports)
	}
}

// busy stands for a member whose every epoch has twice its share of reports, each of an item of its own but for the last few.
type busy struct {
	stored
	w *town
}

func (b busy) StoredSince(epoch uint64, from int) (reports []evidence.Report, next int) {
	const rare = 2 * epochShare
	if from >= rare {
		reports, next = b.stored.StoredSince(epoch, from-rare)
		return reports, rare + next
	}
	r := b.w.net.Report(item, 0, epoch)
	for next = from; next < min(rare, from+1000); next++ {
		r.Item = rulestest.Item(int(epoch)*rare + next)
		reports = append(reports, r)
	}
	return reports, next
}

func TestABusyMembersSparesAreBoundedAndOutlastADozenEpochs(t *testing.T) {
	w := newTown(t, 5, 1)
	h, member := w.houses[0], busy{stored{}, w}
	spares := NewSpares(h.seat, New(w.net.Genesis, h.store.disk, 1), member)
	for epoch := uint64(1); epoch <= 20; epoch++ {
		clear(member.stored)
		member.stored[epoch] = w.net.Reports(item, 2, epoch)
		now := w.now(h)
		now.Epoch = epoch + keptEpochs - 1
		for lags := true; lags; _, lags = spares.FirstUntaken() {
			spares.Tick(now, true)
		}
		spares.store.Expire(epoch + 1)
	}
	if reports, _ := spares.Counting(item, 8); len(reports) != 2 || spares.store.Len() > mostSpares {
		t.Errorf("it has %d spares, of which %d are of the item that had two holders", spares.store.Len(), len(reports))
	}
}
