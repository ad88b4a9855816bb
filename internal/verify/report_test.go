package verify_test

import (
	"encoding/json"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// A receipt's index and number of leaves are not signed, and other values lead to the same root.
// One liar on its way changes them. A holder that takes the receipt asks for no other.
func TestAReceiptThatAHolderAcceptsPassesOffline(t *testing.T) {
	w, _ := versions()
	item := rulestest.Item(1)
	batch, home := rulestest.Must(rules.NewBatch(w.Reports(item, 2, epoch))), w.Assign(item).Home
	receipt := w.Receipts(batch, epoch, home, 3)[1] // the second leaf of two
	receipt.Index, receipt.Leaves = 1024, 1025

	receipt, err := rules.ReadReceipt(epoch, receipt.Pack())
	if err != nil {
		return
	}
	if _, err := w.VerifyReceipt(receipt); err != nil {
		return // The holder refuses it, and asks again.
	}
	saved := answer.Report(client.Standing{}, peer.Report{
		Report: batch.Reports[1], State: peer.Saved, Epoch: epoch, RosterVersion: w.Roster.Version,
		CommitteeIndex: home, Committee: w.Layout.Members(home), Receipt: &receipt,
	})
	if _, err := newVerifier().File(rulestest.Must(json.Marshal(saved))); err != nil {
		t.Errorf("the holder calls the report saved, and the verifier says: %v", err)
	}
}
