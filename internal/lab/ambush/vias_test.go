package ambush

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A member takes mail until its last moment.
func TestALeaversLastReportIsSaved(t *testing.T) {
	for _, peers := range []int{7, 130} {
		t.Run(fmt.Sprint(peers), func(t *testing.T) {
			const leaver = 1
			w := newTown(t, peers, 10*time.Second)
			next := w.Next(3, func(d *roster.Draft) { _ = d.Leave(leaver) })
			w.change(next)
			w.runInto(2, w.Genesis.Epoch-time.Second)
			lost := w.Drop(scene.Receipts, scene.To(leaver)).MayBeIdle()
			item := w.item(evidence.Claim)
			w.deliver(item, leaver)
			w.runInto(3, 2*time.Second)
			lost.Lift()
			w.await("its receipt", 15*time.Second, func() bool {
				report, _ := w.peers[leaver].Report(item, 2)
				return report.Receipt != nil
			})
		})
	}
}

// All that a holder sends on its own paths is lost.
func TestAHolderWithNoSoundPathIsSavedThroughANeighbour(t *testing.T) {
	w := newTown(t, 130, 20*time.Second)
	item, holder := w.claimAt(2), w.Layout.At(3, 0)
	w.Drop(scene.From(holder), scene.Naming(item), scene.Not(scene.Detoured))
	others := w.others(4, []roster.ID{holder})
	w.save(item, holder)
	w.save(item, others[:3]...)
	w.wantListed(item, others[3], 4)
}
