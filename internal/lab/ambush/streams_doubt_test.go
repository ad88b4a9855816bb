package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Five of twelve miss a listing, and their machines are always full. Long afterwards two more lose their disks, and most jurors are then in doubt.
func TestSlowPeersThatMissedAListingGiveUpOnItToo(t *testing.T) {
	w := newTown(t, 12, 10*time.Second)
	item, five, stall := w.item(evidence.Stamp), span(0, 5), w.Drop(scene.Votes)
	w.save(item, 8, 9, 10, 11)
	w.run(time.Second)
	w.setApart(five...)
	stall.Lift()
	w.wantListed(item, 8, 4)
	for _, id := range five {
		w.peers[id].tickEvery = 400 * time.Millisecond
	}
	w.runEpochs(9)
	w.setApart()
	w.runEpochs(5 * params.DoubtfulTries)
	if tempo := w.status(0).Tempo; tempo <= params.PressedTempo {
		t.Fatalf("setting up: a slow peer has a tempo of %v", tempo)
	}
	w.wipe(5, 6)
	if w.within(5*w.Genesis.Epoch, func() bool { return w.peers[8].List().Entries() > 0 }) {
		t.Errorf("in epoch %d it is listed again", w.epoch())
	}
}
