package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// ownPath returns an item, a holder outside its home, and the member of the home on that holder's own path.
func (w *world) ownPath() (item evidence.Item, holder, member roster.ID) {
	return w.claimAt(0), w.Layout.At(1, 0), w.Layout.At(0, 0)
}

// The member that batches a report keeps its receipt.
func TestAKeptReceiptIsGivenByAnotherMemberWithNoNewBatch(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, holder, liar := w.ownPath()
	w.Drop(scene.Receipts, scene.From(liar))
	w.deliver(item, holder)
	w.run(params.Turn(w.Genesis.Epoch) + time.Second)
	batches := w.Watch(scene.Batches).MayBeIdle()
	w.await("the receipt", 4*time.Second, func() bool { return w.saved(item, holder) })
	if w.run(10 * time.Second); batches.Count > 0 {
		t.Errorf("%d more batches were sent", batches.Count)
	}
}

// Every member of the home restarts after signing, and before the receipt has left.
func TestARestartedCommitteeGivesAReceiptFromItsLog(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, holder, _ := w.ownPath()
	home := w.Layout.Members(0)
	lost := w.Drop(scene.Receipts)
	w.deliver(item, holder)
	w.run(2 * time.Second)
	w.restart(home...)
	lost.Lift()
	w.Drop(scene.Receipts, scene.Not(scene.By(home...))).MayBeIdle()
	batches := w.Watch(matesServe, scene.From(home...)).MayBeIdle()
	if w.save(item, holder); batches.Count > 0 {
		t.Errorf("%d more batches were sent", batches.Count)
	}
}

// A liar seals a batch that it has shown to nobody, beside one that it has.
func TestNoMemberSignsForABatchThatItLacks(t *testing.T) {
	w := newTown(t, 34, 20*time.Second)
	item, holder, _ := w.ownPath()
	liar := w.Layout.At(0, 1)
	shown, hidden := []evidence.Report{w.report(w.claimAt(0), liar)}, []evidence.Report{w.report(w.claimAt(0), holder)}
	signatures := w.Watch(scene.Signatures, scene.To(liar))
	for _, m := range []wire.Message{w.packed(scene.Batches, shown...), w.seal(shown, hidden), w.seal(hidden, shown)} {
		w.say(liar, m, w.mates(liar)...)
	}
	if w.run(2 * time.Second); signatures.Count > 0 {
		t.Fatalf("%d members signed", signatures.Count)
	}

	// However many such seals wait, they hold up neither its true one nor another member's.
	for range 32 {
		w.say(liar, w.seal(hidden), w.mates(liar)...)
	}
	w.say(liar, w.seal(shown), w.mates(liar)...)
	w.deliver(item, holder)
	w.await("signatures", 2*time.Second, func() bool { return w.saved(item, holder) && signatures.Count == len(w.mates(liar)) })
}

// The committee is busy, so other reports wait for their members' turns.
func TestAReportThatAClientAwaitsIsSavedSoon(t *testing.T) {
	for name, tc := range map[string]struct {
		lost  scene.Purpose // by the member on the holder's own path
		limit time.Duration
	}{
		"at once":              {0, 500 * time.Millisecond},
		"by another's batch":   {scene.Batches | scene.Seals | scene.Announcements, time.Second},
		"if a receipt is kept": {scene.Receipts, 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 34, 20*time.Second)
			_, holder, member := w.ownPath()
			w.Drop(tc.lost, scene.From(member)).MayBeIdle()
			w.acts = func() { w.deliver(w.claimAt(0), roster.ID(int(w.elapsed/params.Tick)%34)) }
			for i := range 8 {
				w.run(2300 * time.Millisecond)
				item := w.claimAt(0)
				w.deliver(item, holder)
				w.run(time.Duration(i%2) * 200 * time.Millisecond) // Every other client waits only with its second call.
				w.peers[holder].Hasten(item)
				if !w.within(tc.limit, func() bool { return w.saved(item, holder) }) {
					t.Fatalf("it is not saved after %v", tc.limit)
				}
			}
		})
	}
}
