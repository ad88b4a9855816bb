package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// There is no window. As they wake, members have yet to miss a neighbour, or to find that they have arrears.
func TestAReportThatAGeneralPauseHeldUpMeetsThoseThatWereInTime(t *testing.T) {
	w := newTown(t, 7, 10*time.Second)
	item := w.item(evidence.Stamp)
	deaf := w.Drop(scene.To(0), scene.Naming(item))
	w.save(item, 1, 2, 3)
	w.run(w.Genesis.Epoch)
	lost := w.loseReportsOf(0)
	w.deliver(item, 0)
	w.run(time.Second)
	w.pause(true, w.Roster.IDs()...)
	w.run(6 * w.Genesis.Epoch)
	lost.Lift()
	deaf.Lift()
	w.pause(false, w.Roster.IDs()...)
	w.await("the listing", 6*w.Genesis.Epoch, func() bool { return w.flagged(item, 6) })
}

// The holder is heard all along, and the machines are calm, as when it works off a long backlog.
func TestAVeryLateReportOfWhichMembersSawNoSignMeetsThoseThatWereInTime(t *testing.T) {
	w := newTown(t, 7, 10*time.Second)
	item := w.item(evidence.Stamp)
	lost, deaf := w.loseReportsOf(0), w.Drop(scene.To(0), scene.Naming(item))
	w.deliver(item, 0, 1, 2, 3)
	if w.within(12*w.Genesis.Epoch, func() bool { return w.flagged(item, 6) }) {
		t.Fatal("it was listed without its fourth report")
	}
	lost.Lift()
	deaf.Lift()
	w.await("the listing", 6*w.Genesis.Epoch, func() bool { return w.flagged(item, 6) })
}

func TestOldReportsListNoItemAgainAfterAGeneralRestart(t *testing.T) {
	w := newTown(t, 7, 10*time.Second)
	item := w.item(evidence.Stamp)
	w.save(item, w.Roster.IDs()...)
	w.await("the listing", 2*w.Genesis.Epoch, func() bool { return w.flagged(item, 6) })
	w.run(8 * w.Genesis.Epoch)
	for range 3 {
		w.restart(w.Roster.IDs()...)
		if w.within(5*w.Genesis.Epoch, func() bool { return w.flagged(item, 6) }) || w.stale(6) {
			t.Fatalf("in epoch %d a peer says %v", w.epoch(), w.verdicts(item, 6))
		}
	}
}

func (w *world) loseReportsOf(holder roster.ID) *scene.Rule {
	return w.Drop(scene.From(holder), scene.Reports|scene.Shares|scene.Batches|scene.Signatures|scene.Receipts|scene.Proofs)
}
