package ambush

// A long window takes long to hand over. Until that is done, tallies rest on the word of the former committees.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// wantTallyBack gives a calm network so many epochs to have a whole tally.
func (w *world) wantTallyBack(epochs time.Duration, item evidence.Item, holders int) {
	w.Helper()
	w.runEpochs(epochs)
	if got := w.tally(0, item, w.epoch()); !got.Majority || got.Count != holders {
		w.Fatalf("the tally has %d of %d holders, and vouches from epoch %d", got.Count, holders, got.Since)
	}
}

// Nobody is Level, and so nobody inherits, until the first version has left the chain. Its rows are then still on every disk.
func TestTalliesOutlastManyVersionsInOneHandOver(t *testing.T) {
	w := newTown(t, 7, 10*time.Second, withAnHour)
	item, latest := w.item(evidence.Claim), w.Network
	w.save(item, 0, 1, 2)
	slow := w.Drop(scene.Levels)
	for range 3 * roster.Kept {
		latest = latest.Next(w.epoch() + 4)
		w.change(latest)
		w.runEpochs(4)
	}
	w.restart(5, 6)
	slow.Lift()
	w.wantTallyBack(2, item, 3)
}

// Seven of an item's former home could have given receipts alone. They are wiped before anybody has inherited from them.
func TestTalliesOutlastAWipeOfMostOfAFormerCommittee(t *testing.T) {
	for _, away := range []time.Duration{0, 30 * time.Second} {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			w := newTown(t, 36, 10*time.Second, withAnHour)
			item, seven := w.claimAt(0), w.Layout.Members(0)[:7]
			w.save(item, 0, 1, 2)
			w.change(w.Next(4))
			slow := w.Drop(scene.Levels, scene.Under(2))
			w.runIntoEpoch(5)
			w.kill(seven...)
			w.run(away)
			w.wipe(seven...)
			slow.Lift()
			w.wantTallyBack(4, item, 3)
		})
	}
}

// cutAsAVersionEnds cuts seven of an item's home and one holder off, too late in the first version for their mates to miss them.
// They may save a report under it. Half a minute into the next they are wiped, and the cut heals.
func cutAsAVersionEnds(t *testing.T, saves bool) (_ *world, _ evidence.Item, holders []roster.ID) {
	w := newTown(t, 36, 10*time.Second, withAnHour)
	item, holder := w.claimAt(0), w.Layout.Members(1)[0]
	apart := append(slices.Clone(w.Layout.Members(0)[:7]), holder)
	holders = w.others(2, apart)
	w.save(item, holders...)
	w.change(w.Next(4))
	slow := w.Drop(scene.Levels, scene.Under(2))
	w.run(28*time.Second - w.elapsed)
	w.parted = func(a, b roster.ID) bool { return slices.Contains(apart, a) != slices.Contains(apart, b) }
	w.relink()
	if saves {
		w.save(item, holder)
		holders = append(holders, holder)
	}
	w.runIntoEpoch(7)
	w.wipe(apart...)
	slow.Lift()
	w.parted = nil
	w.relink()
	return w, item, holders
}

func TestACutAsAVersionEndsHidesNoLoss(t *testing.T) {
	w, item, holders := cutAsAVersionEnds(t, true)
	w.wantWholeOrStale(6, item, holders, holders[0])
}

// The others see just what they see in that test.
func TestTalliesOutlastAWipeAfterACutAsAVersionEnds(t *testing.T) {
	if knownbug.Open(t, "U234", `has 2 of 2 holders, and vouches from epoch 8`) {
		return
	}
	w, item, holders := cutAsAVersionEnds(t, false)
	w.wantTallyBack(4, item, len(holders))
}

// Seven of a former committee are cut off with a holder just before the version ends, and are back without their disks within seconds.
func TestABriefCutAsAVersionEndsHidesNoLoss(t *testing.T) {
	w := newTown(t, 36, 10*time.Second, withAnHour)
	item, holder := w.claimAt(0), w.Layout.Members(1)[0]
	apart := append(slices.Clone(w.Layout.Members(0)[:7]), holder)
	w.change(w.Next(4))
	slow := w.Drop(scene.Levels, scene.Under(2))
	w.run(28*time.Second - w.elapsed)
	cut := w.Drop(scene.Across(apart...)) // No link is closed until the next has begun.
	w.deliver(item, holder)
	w.peers[holder].Hasten(item)
	w.await("the receipt", 2*time.Second, func() bool { return w.saved(item, holder) })
	w.run(31*time.Second - w.elapsed)
	cut.Lift()
	w.wipe(apart...)
	w.runEpochs(1)
	slow.Lift()
	w.wantWholeOrStale(6, item, []roster.ID{holder}, w.others(1, apart)...)
}
