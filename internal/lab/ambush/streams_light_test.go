package ambush

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// No jury votes, so the node stays backed up. Its relay sends one batch again and again, and adds a new item to it in each epoch.
func TestLightMailIsTakenOnceFromABatchThatIsRefused(t *testing.T) {
	const relay = 0
	w := newTown(t, 7, 20*time.Second)
	for _, p := range w.peers {
		p.tickEvery = 250 * time.Millisecond
	}
	w.Drop(scene.Votes)
	for range 100 {
		w.deliver(w.item(evidence.Stamp), w.Roster.IDs()...)
	}
	w.run(w.Genesis.Epoch * 3 / 2)

	batch := w.newClaims(500)
	offer := func() (taken []evidence.Item) {
		err := w.peers[relay].Screen(w.now(relay), batch, 0)
		if !errors.Is(err, peer.ErrFull) {
			t.Fatalf("a node that is backed up answered a large batch with %v", err)
		}
		taken = peer.Spared(err, batch)
		for _, item := range taken {
			w.deliver(item, relay)
		}
		return taken
	}
	for range 2 {
		for range 4 {
			if taken := offer(); len(taken) > 0 {
				t.Fatalf("%d items were taken, and none was light and new", len(taken))
			}
			w.run(w.Genesis.Epoch / 4)
		}
		light := w.newClaims(1)
		batch = append(batch, light...)
		if taken := offer(); !slices.Equal(taken, light) {
			t.Fatalf("%d items were taken, in place of the new one", len(taken))
		}
		w.run(w.Genesis.Epoch / 4)
	}
}
