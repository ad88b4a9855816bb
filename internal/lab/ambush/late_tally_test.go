package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// One holder has a version in time, and the rest get it after its first epoch has been counted under the old one.
// There is one committee, so the same members save four reports under one version, and the fifth under the other.
func TestAMemberSignsNoFewerThanItSavedUnderAllVersions(t *testing.T) {
	const early, asker, from = 0, 5, 3
	w := newTown(t, 12, 20*time.Second)
	item, next := w.claimAt(0), w.Next(from, func(*roster.Draft) {})
	w.parted = func(a, _ roster.ID) bool { return a == early }
	w.relink()
	rulestest.Must(0, w.peers[early].AddRoster(next.Roster))
	w.run(w.Genesis.StartOf(from).Sub(w.wall()) + 5*time.Second)
	w.deliver(item, early)
	w.save(item, 1, 2, 3, 4)
	w.run(w.Genesis.StartOf(from+1).Sub(w.wall()) + 6*time.Second)

	// Nothing takes the four reports over to the new version in time.
	w.Tap(func(_, _ roster.ID, m wire.Message) bool {
		return !scene.Reports.Has(m) || m.Origin == early && !scene.Copies.Has(m)
	})
	w.parted = func(_, _ roster.ID) bool { return false }
	w.relink()
	w.await("the receipt", 15*time.Second, func() bool {
		r, _ := w.peers[early].Report(item, from)
		return r.State == peer.Saved
	})
	w.run(3 * time.Second)
	w.await("the asker", 10*time.Second, func() bool { return !w.stale(asker) })
	for epoch := uint64(from); epoch <= from+1; epoch++ {
		got := w.tally(asker, item, epoch)
		if counts := townCounts(got, nil); !got.Majority || got.Count != 5 || slices.Min(counts) != 5 {
			t.Errorf("five reports are saved. Epoch %d has the count %d, and members sign %v under version %d",
				epoch, got.Count, counts, got.RosterVersion)
		}
	}
}

// A member drops a question that comes a moment before it has the version, or has caught up.
func TestAQuestionThatIsDroppedIsAskedAgain(t *testing.T) {
	const holder, asker = 0, 1
	w := newTown(t, 34, 20*time.Second)
	item := w.claimAt(0)
	w.save(item, holder)
	until := w.elapsed + time.Second/2
	w.Tap(func(_, _ roster.ID, m wire.Message) bool { return !scene.Questions.Has(m) || w.elapsed > until })
	if got := w.tally(asker, item, w.epoch()); !got.Majority || got.Count != 1 {
		t.Errorf("the holders are %v (by a majority: %v)", townHolders(got), got.Majority)
	}
}
