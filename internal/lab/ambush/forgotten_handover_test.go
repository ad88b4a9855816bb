package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// turncoat is the member that gets a version on one side of a cut, and comes back without it on the other.
const turncoat = 3

// forgetAHandover cuts three of seven off. The other four get a version that admits seven, and comeBack then starts the turncoat again beside the three.
func (w *world) forgetAHandover(comeBack func()) {
	cut := func(side []roster.ID) {
		w.parted = func(a, b roster.ID) bool { return slices.Contains(side, a) != slices.Contains(side, b) }
		w.relink()
	}
	cut(span(0, turncoat))
	next, keys := admitting(w.Network, w.epoch()+roster.Notice, 7)
	w.giveVersion(next, 6)
	for _, key := range keys {
		w.add(key, w.Roster, next.Roster)
	}
	w.run(w.Genesis.Epoch)
	if w.peers[turncoat].Roster(2) == nil {
		w.Fatal("setting up: the version has not spread")
	}
	old, rest := span(0, turncoat+1), span(turncoat+1, 14)
	cut(old)
	comeBack()
	w.runEpochs(8)

	item := w.claimAt(0)
	w.deliver(item, rest...)
	if w.within(2*w.Genesis.Epoch, func() bool { return w.someSay(client.Popular, item, rest) && w.someSay(client.NotPopular, item, old) }) {
		w.Fatalf("of an item that the rest list, the old side says %v", w.verdicts(item, old...))
	}
	w.parted = nil
	w.relink()
	w.await("all to list the item", 2*w.Genesis.Epoch, func() bool { return w.flagged(item, slices.Concat(old, rest)...) })
}

func TestAMemberHandsOverToNoVersionThatItCouldNotKeep(t *testing.T) {
	w := newTown(t, 7, 20*time.Second)
	w.peers[turncoat].diskIsFull = true
	w.restart(turncoat)
	w.run(10 * time.Second)
	w.forgetAHandover(func() {
		w.peers[turncoat].diskIsFull = false
		w.restart(turncoat)
	})
}

func TestAMemberThatIsRestoredFromBeforeItsHandoverRevivesNoOldVersion(t *testing.T) {
	if knownbug.Open(t, "K210", `the old side says map\[not_popular`) {
		return
	}
	w := newTown(t, 7, 20*time.Second)
	w.forgetAHandover(w.snapshot(turncoat))
}
