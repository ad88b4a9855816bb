package window

import (
	"slices"
	"testing"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/knownbug"
)

// One of an item's keepers is away while a report is saved. The rest lose their disks, and are down while a reseed
// deals that one into the item's new home.
func TestAKeeperThatWasAwayDoesNotVouchForItsOldCommitteeAfterAReseed(t *testing.T) {
	if knownbug.Open(t, "J103", `would sign a count of 1, and not 2`) {
		return
	}
	w := townWithAReport(t, 72)
	keepers := slices.Concat(w.keepers(0), w.keepers(1))
	next := w.net.Next(w.epoch() + 7)
	newHome := next.Layout.Members(next.Assign(item).Home)
	away := slices.Min(lo.Intersect(keepers[1:], newHome)) // The first takes the report.
	w.stop(int(away))
	w.file(w.net.Report(item, 2, w.epoch()))
	w.passEpochs(7)
	w.needCount(item, 2)
	w.stop(numbers(keepers)...)
	w.change()
	w.passEpochs(6)
	w.wipe(numbers(lo.Without(keepers, away))...)
	w.start(w.houses[away], false)
	w.passEpochs(6)
	w.signers(2)
}

func TestAWipedHomeSignsNoLowCountWhileItsTwinIsDown(t *testing.T) {
	if knownbug.Open(t, "J104", `would sign a count of 0, and not 1`) {
		return
	}
	w := townWithAReport(t, 72)
	w.stop(numbers(w.keepers(1))...)
	w.wipeKeepers(0)
	w.signers(1)
}
