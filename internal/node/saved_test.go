package node

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

// ?wait=saved answers "when a majority of each committee has given receipts" (docs/api.md). A delivery in the
// next epoch makes a new report, which counts for one epoch longer. It needs receipts of its own.
func TestARepeatInTheNextEpochIsNotSavedWithoutReceipts(t *testing.T) {
	tr := newTrial(t, 12*time.Second, 0)
	tr.start(0, 1, 2, 3, 4)
	tr.awaitReady(0, 1, 2, 3, 4)
	first, err := tr.observe(client.WaitSaved, time.Minute)
	if err != nil || first.State != client.Saved {
		t.Fatalf("the first delivery: %+v, %v", first, err)
	}

	tr.stop(1, 2, 3, 4) // From here on nobody can give a receipt.
	tr.awaitEpoch(first.ReportEpoch + 1)
	second, err := tr.observe(client.WaitSaved, 3*time.Second)
	if err == nil && second.State == client.Saved {
		last, _ := tr.client(0).Report(t.Context(), trialPrint, "", second.ReportEpoch+1)
		t.Errorf("with all other peers down, the delivery of epoch %d was called saved; the report of epoch %d is %q, with %d receipts",
			second.ReportEpoch, last.ReportEpoch, last.State, len(last.Receipts))
	}
}
