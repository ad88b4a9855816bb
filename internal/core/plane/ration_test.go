package plane_test

import (
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A third of the members have as much mail as the relay, and ask for its receipts as an honest peer would.
// The only difference is that a fifth of the relay's mail reaches a quiet holder too.
func TestALargeRelayIsSavedAheadOfAFloodAtItsOwnRate(t *testing.T) {
	const relay, perTick = 0, 20
	w := town(t)
	liars, others := lo.FilterReject(w.Roster.IDs()[1:], func(id roster.ID, _ int) bool { return id%3 == 2 })
	var mail []evidence.Report
	var savedBefore uint64
	for turn := range int(20 * time.Second / tick) {
		for i := range perTick {
			item := w.item()
			if i%5 == 0 {
				w.deliver(item, others[w.random.IntN(len(others))])
			}
			if r := w.deliver(item, relay); time.Duration(turn)*tick/(5*time.Second) == 2 {
				mail = append(mail, r)
			}
		}
		if w.flood(tick, perTick*int(time.Second/tick), liars...); time.Duration(turn)*tick == 10*time.Second {
			savedBefore = w.nodes[liars[0]].Status().Saved
		}
	}
	saved, junk := lo.CountBy(mail, w.saved), int(w.nodes[liars[0]].Status().Saved-savedBefore)/2
	if t.Logf("of %d reports in 5 s, the relay has saved %d, and a liar %d", len(mail), saved, junk); saved < len(mail)*95/100 || junk > len(mail)/2 {
		t.Fail()
	}
}
