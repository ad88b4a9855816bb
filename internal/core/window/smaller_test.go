package window

import (
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Four of seven save a report while the rest are away. A version drops one of the four, and the other three lose their disks.
func TestAVersionThatDropsASignerHidesNoLossFromThoseWhoWereAway(t *testing.T) {
	if knownbug.Open(t, "J100", `would sign a count of 1, and not 2`) {
		return
	}
	w := townWithAReport(t, 7)
	w.stop(4, 5, 6)
	w.houses[0].fresh[w.epoch()] = append(w.houses[0].fresh[w.epoch()], w.net.Report(item, 2, w.epoch()))
	w.passEpochs(3)
	w.change(func(d *roster.Draft) { d.Leave(3) })
	w.passEpochs(6)
	w.needCount(item, 2)
	w.wipe(0, 1, 2)
	for _, h := range w.houses[4:] {
		w.start(h, false)
	}
	w.passEpochs(2)
	w.signers(2)
}
