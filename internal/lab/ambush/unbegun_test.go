package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// growBehindACut cuts the majority of seven off. The rest get a version that admits seven, which is due when it returns, and cannot begin.
func (w *world) growBehindACut() (old, rest []roster.ID) {
	old, rest = span(0, 4), span(4, 14)
	w.parted = func(a, b roster.ID) bool { return slices.Contains(old, a) != slices.Contains(old, b) }
	w.relink()
	next, keys := admitting(w.Network, w.epoch()+roster.Notice, 7)
	w.giveVersion(next, 6)
	for _, key := range keys {
		w.add(key, w.Roster, next.Roster)
	}
	w.runIntoEpoch(next.Roster.FromEpoch + 1)
	return old, rest
}

func TestATallyLacksNoReportThatIsSavedUnderAVersionWhichHasNotBegun(t *testing.T) {
	w := newTown(t, 7, 20*time.Second)
	old, rest := w.growBehindACut()
	item, holder := w.claimAt(0), rest[0]
	w.deliver(item, holder)
	w.run(10 * time.Second)
	saved := w.saved(item, holder)
	got := w.tally(old[0], item, w.epoch())
	if !got.Majority || w.stale(old[0]) {
		t.Fatal("setting up: the old side gives no tally")
	}
	if saved && !slices.Contains(townHolders(got), holder) {
		t.Fatalf("peer %d has saved a report, and the old side's tally has the holders %v", holder, townHolders(got))
	}
	w.parted = nil
	w.relink()
	w.await("the receipt", w.Genesis.Epoch, func() bool { return w.saved(item, holder) })
}

// Four claims are popular among seven, and only reported among fourteen.
func TestALateVersionLeavesPopularWhatTheOldOneListedSo(t *testing.T) {
	w := distrustful(t, 7)
	old, rest := w.growBehindACut()
	item := w.claimAt(0)
	w.deliver(item, old...)
	w.await("the listing", w.Genesis.Epoch, func() bool { return w.flagged(item, old...) })
	w.parted = nil
	w.relink()
	if w.within(w.Genesis.Epoch, func() bool { return w.someSay(client.Reported, item, old) }) {
		t.Errorf("after the heal they say %v", w.verdicts(item, old...))
	}
	if all := slices.Concat(old, rest); !w.flagged(item, all...) {
		t.Errorf("an epoch after the heal they say %v", w.verdicts(item, all...))
	}
}

// The cut heals early in an epoch, so both versions list in it.
func TestALateVersionLendsItsOwnListingsNoLowerBar(t *testing.T) {
	w := distrustful(t, 7)
	old, rest := w.growBehindACut()
	all, early, late := slices.Concat(old, rest), w.claimAt(0), w.claimAt(0)
	w.deliver(early, old...)
	w.await("the update", 3*time.Second, func() bool { return w.certified(early, old...) })
	w.parted = nil
	w.relink()
	w.deliver(late, rest[len(rest)-4:]...)
	w.deliver(early, rest[0])
	w.await("both listings", 2*w.Genesis.Epoch, func() bool {
		if w.someSay(client.Popular, late, all) || w.someSay(client.Reported, early, all) {
			t.Fatalf("of the old version's item they say %v, and of the new one's %v", w.verdicts(early, all...), w.verdicts(late, all...))
		}
		return w.flagged(early, all...) && w.verdicts(late, all...)[client.Reported] == len(all)
	})
	first, _ := w.peers[0].List().Lookup(early)
	if second, _ := w.peers[0].List().Lookup(late); first.CountedIn != second.CountedIn {
		t.Errorf("setting up: they are counted in epochs %d and %d", first.CountedIn, second.CountedIn)
	}
}
