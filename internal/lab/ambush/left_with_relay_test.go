package ambush

import (
	"errors"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// There is no window, so the other holders' copies will not wait for what a relay kept while its node was down.
func TestARestartedNodeTakesAllThatItsRelayHasKept(t *testing.T) {
	w := newTown(t, 5, 2*time.Second)
	w.run(5 * w.Genesis.Epoch)
	w.restart(0)
	w.await("it to be current", w.Genesis.Epoch*3/2, func() bool { return !w.stale(0) })
	for batch := range 9 {
		if err := w.offerBatch(0, 1000); err != nil {
			t.Fatalf("batch %d: %v", batch, err)
		}
	}
}

// Full machines are behind with their counts, and go on taking light mail. One batch is a little too large for that.
func TestALittleRefusedMailDoesNotWaitForTheCounts(t *testing.T) {
	w := newTown(t, 7, 20*time.Second)
	for _, p := range w.peers {
		p.tickEvery = 250 * time.Millisecond
	}
	w.Drop(scene.Votes)
	for range 100 {
		w.deliver(w.item(evidence.Stamp), w.Roster.IDs()...)
	}
	w.run(w.Genesis.Epoch * 3 / 2)
	offer := func(seconds float64) error { return w.offerBatch(0, int(max(1, w.status(0).Pace)*seconds)) }
	if err := offer(4); err != nil {
		t.Errorf("at a pace of %v: %v", w.status(0).Pace, err)
	}
	if err := offer(100); !errors.Is(err, peer.ErrFull) {
		t.Errorf("at a pace of %v, a burst gave %v", w.status(0).Pace, err)
	}
}

// A hiccup leaves the survivors of a general outage at the planned pace. Their machines have room when the rest return.
func TestALightRelayRefusesNothingAsAnOutageEnds(t *testing.T) {
	w := newTown(t, 7, 10*time.Second)
	w.run(w.Genesis.Epoch)
	w.kill(span(3, 7)...)
	for second := range 60 {
		if second == 45 {
			w.restart(span(3, 7)...)
		}
		for _, relay := range span(0, 3) {
			if w.peers[relay].tickEvery = 0; 34 <= second && second < 45 {
				w.peers[relay].tickEvery = 250 * time.Millisecond
			}
			if err := w.offerBatch(relay, 30); err != nil {
				t.Fatalf("%d s after the outage: %v", second-45, err)
			}
		}
		w.run(time.Second)
	}
}
