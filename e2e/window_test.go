package e2e

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

// Between its copies, the files of their epochs are dropped, every process is killed, and every disk is lost.
func TestASlowCampaignIsListed(t *testing.T) {
	t.Parallel()
	const epoch, forgotten = 2 * time.Second, rules.Retain + rules.Hold + 1
	n := startWithWindow(t, epoch, time.Hour)
	hasHolders := func(asker int, holders ...uint32) {
		n.awaitTally(asker, newMessage("slow"), 0, len(holders), func(got client.Tally) bool {
			return len(got.Tallies) == peers && slices.Equal(got.Holders, holders)
		})
	}
	n.deliver(newMessage("slow"), client.WaitSaved, 0, 1)
	time.Sleep(forgotten * epoch)
	n.deliver(newMessage("slow"), client.WaitSaved, 1, 2)
	n.each(n.Kill, 0, 1, 2, 3, 4, 5, 6)
	time.Sleep(forgotten * epoch)
	n.each(n.Restart, 0, 1, 2, 3, 4, 5, 6)
	for _, wiped := range [][]int{{0, 1, 2}, {3, 4}, {5, 6}} {
		hasHolders(wiped[0], 0, 1, 2)
		n.each(n.Wipe, wiped...)
	}
	hasHolders(6, 0, 1, 2)
	last := newMessage("slow")
	for end := time.Now().Add(params.Lease(epoch) + params.HeadSpread + params.NameAfter); time.Now().Before(end); time.Sleep(epoch / 10) {
		if got, err := n.client(0).Lookup(t.Context(), last.fingerprint, ""); err != nil || got.Status == client.Popular {
			t.Fatalf("with three holders the answer is %+v (%v)", got, err)
		}
	}
	n.deliver(newMessage("slow"), client.WaitDisk, 3)
	for i := range peers {
		n.awaitListed(i, last, threshold)
	}
}
