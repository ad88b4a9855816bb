package ambush

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// offerBatch gives a relay so many new claims, as the API would.
func (w *world) offerBatch(relay roster.ID, claims int) error {
	batch := make([]evidence.Item, claims)
	for i := range batch {
		batch[i] = w.item(evidence.Claim)
	}
	if err := w.peers[relay].Screen(w.now(relay), batch, 0); err != nil {
		return err
	}
	for _, item := range batch {
		w.deliver(item, relay)
	}
	w.tick()
	return nil
}

// The burst is within a node's fixed rate. But even the top pace would take over two epochs to send it.
func TestARelayRefusesWhatItCouldNotSendInTime(t *testing.T) {
	const relay, batches, each = 0, 10, 1000
	w, taken := newTown(t, 5, 2*time.Second), uint64(0)
	for range batches {
		if err := w.offerBatch(relay, each); err == nil {
			taken += each
		} else if !errors.Is(err, peer.ErrOverloaded) || !strings.Contains(err.Error(), client.Full) {
			t.Fatal(err)
		}
	}
	if s := w.status(relay); taken < 4*each || taken > 8*each || !s.Refusing || s.Counters["observations_taken"] != taken {
		t.Fatalf("it confirmed %d, and took %d; it says that it refuses: %v", taken, s.Counters["observations_taken"], s.Refusing)
	}
	w.await("the end of the refusals", time.Minute, func() bool { s := w.status(relay); return !s.Refusing && s.PendingReports == 0 })
	if saved, err := w.status(relay).Counters["reports_saved"], w.offerBatch(relay, each); saved < taken || err != nil {
		t.Errorf("it saved %d of %d, and then gave %v", saved, taken, err)
	}
}

func TestARelayThatIsCutOffTakesAllThatItCanKeep(t *testing.T) {
	w := newTown(t, 5, 2*time.Second)
	w.setApart(0)
	w.run(10 * time.Second)
	for range 10 {
		if err := w.offerBatch(0, 1000); err != nil {
			t.Fatal(err)
		}
	}
}
