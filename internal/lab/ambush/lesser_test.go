package ambush

// A keeper that has only some of an item's reports proves a low count. If its entry is of a later epoch, it outlasts the right one.

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// wantCountToTheEnd looks an item up at every peer and in every step, from the fourth epoch until it has lapsed. Promise 1 allows three quarters of its holders.
func (w *world) wantCountToTheEnd(item evidence.Item, holders int) {
	w.Helper()
	w.runIntoEpoch(4)
	lookups, counted := 0, 0
	for ; w.count(item) > 0; w.run(step) {
		for _, p := range w.peers {
			count := answer.Verdict(answer.Standing(p.Standing(), w.now(p.id)), p.List(), item).Count
			if count > 0 && 4*count < 3*holders {
				w.Fatalf("in epoch %d, peer %d gives a count of %d for %d holders", w.epoch(), p.id, count, holders)
			}
			lookups, counted = lookups+1, counted+min(1, count)
		}
		if w.epoch() > 7 {
			w.Fatal("the listing does not lapse")
		}
	}
	if w.epoch() < 7 || 100*counted < 99*lookups {
		w.Errorf("the listing lapsed in epoch %d, and %d of %d lookups had a count", w.epoch(), counted, lookups)
	}
}

// The second epoch's copies add no holder, so it has no entry. A third of the home are then wiped, and get those copies back first.
func TestWipedMembersThatProlongAListingLeaveNoLowCount(t *testing.T) {
	w := newTown(t, 36, 10*time.Second, withAnHour)
	item, all, wiped := w.claimAt(0), w.Roster.IDs(), w.Layout.Members(0)[:4]
	w.save(item, all[:32]...)
	w.run(17*time.Second - w.elapsed)
	w.save(item, all[:4]...)
	slow := w.Drop(scene.Wants, scene.From(wiped...), scene.If(func(_, _ roster.ID, m wire.Message) bool { return m.Epoch == 1 }))
	w.wipe(wiped...)
	w.await("an entry of the third epoch", w.Genesis.Epoch, func() bool {
		return w.peers[0].List().Has(rules.Entry{Item: item, Count: 4, CountedIn: 3})
	})
	slow.Lift()
	w.wantCountToTheEnd(item, 32)
}

// A jury can certify such an entry while the right count of the epoch before is on its way, or because a liar proposes it.
func TestAnEntryThatOutlastsAHigherOneLeavesNoLowCount(t *testing.T) {
	w := newTown(t, 36, 10*time.Second, withAnHour)
	item, all := w.claimAt(0), w.Roster.IDs()
	w.runIntoEpoch(2)
	w.save(item, all[:32]...)
	w.runIntoEpoch(3)
	least := rules.Proposal{Period: w.Period(3), Time: w.wall(), Entries: []rules.Entry{{Item: item, Count: 4, CountedIn: 3}}}
	w.say(0, w.Update(least).Update().Message(), all[1:]...)
	w.wantCountToTheEnd(item, 32)
}
