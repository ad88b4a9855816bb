package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Every liar is a relay with a little less mail than the largest honest one. Batches go quietest first, so theirs go first.
func TestALargeRelayIsSavedThoughLiarsFloodAtJustUnderItsRate(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	hs := newHardship(t, "steady", workload.Options{Nodes: 36, Epoch: 20 * time.Second, Epochs: 4, Rate: 1, Liars: new(1.0 / 3)})
	giant, random := hs.firstHonest(), rand.New(rand.NewPCG(1, 1))
	hs.relay(giant, 440, random)
	for _, liar := range hs.header.Liars {
		hs.relay(liar, 400, random)
	}
	summary := hs.runCalm(t)
	needCases(t, "saved reports", summary.Checked.Saved, 10)
	if summary.SavedShare < 1 || summary.SavedS.P99 > 10 {
		t.Errorf("%v of reports were saved, and the slowest hundredth took %v s", summary.SavedShare, summary.SavedS.P99)
	}
}
