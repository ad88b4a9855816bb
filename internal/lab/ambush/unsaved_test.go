package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// One holder is a newcomer, whose version has yet to begin. The holders lose their disks an epoch after their mail.
func TestWhatAVersionTookIsShownThoughItsHoldersAreWiped(t *testing.T) {
	if knownbug.Open(t, "V310", `waited 1m20s for all to show it`) {
		return
	}
	w, _, five, rest := crossing{joins: true, madeInCut: true}.play(t)
	item, holders, all := w.claimAt(0), rest[1:5], slices.Concat(five, rest)
	w.deliver(item, holders...)
	w.run(w.Genesis.Epoch)
	w.wipe(holders...)
	w.run(7 * w.Genesis.Epoch)
	w.parted = nil
	w.relink()
	w.await("all to show it", 4*w.Genesis.Epoch, func() bool { return w.flagged(item, all...) })
}

// Eight of a committee of twelve are cut off, and hold the campaign.
func TestWhatAMajorityOfAHomeHoldsInACutOutlastsItsHolders(t *testing.T) {
	if knownbug.Open(t, "V311", `waited 20s for peer \d+'s report to be saved`) {
		return
	}
	w := newTown(t, 24, 5*time.Second, func(s *roster.Sizes) { s.CommitteeSize = 12 })
	item, side := w.item(evidence.Stamp, 0), w.Layout.Members(0)[:8]
	w.setApart(side...)
	w.save(item, side[:4]...)
}
