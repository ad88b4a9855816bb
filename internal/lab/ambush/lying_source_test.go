package ambush

import (
	"testing"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// One source of three stamps a campaign for every member, and one member shares those stamps.
func TestALyingSourceAddsNoHolderThatNeverHadTheMessage(t *testing.T) {
	if knownbug.Open(t, "W402", `four relays and one liar have it, and its count is 12`) {
		return
	}
	w := distrustful(t, 12)
	item := w.item(evidence.Stamp)
	w.stampFor(0, item, 0, 1)
	w.stampFor(1, item, 2, 3)
	w.give(w.liars[0], lo.Map(w.Roster.IDs(), func(id roster.ID, _ int) evidence.Report { return w.StampBy(2, item, id, w.epoch()) }))
	w.runEpochs(1)
	if count := w.count(item); count < 4 || count > 5 {
		t.Errorf("four relays and one liar have it, and its count is %d", count)
	}
}
