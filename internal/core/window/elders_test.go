package window

import (
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func numbers(ids []roster.ID) []int {
	return lo.Map(ids, func(id roster.ID, _ int) int { return int(id) })
}

func (w *town) allKeepers() []int { return numbers(slices.Concat(w.keepers(0), w.keepers(1))) }

func (w *town) needAllToSign(count int) {
	w.Helper()
	if n := w.signers(count); n != len(w.keepers(0)) {
		w.Fatalf("in epoch %d, only %d sign", w.epoch(), n)
	}
}

// needNoDoubt fails if any keeper would withhold the count of any of many items.
func (w *town) needNoDoubt() {
	w.Helper()
	for i := range 200 {
		for _, id := range w.net.Layout.Members(w.net.Assign(rulestest.Item(i)).Home) {
			if h := w.houses[id]; !h.down && !(h.CaughtUp() && h.HasAll(rulestest.Item(i), w.epoch())) {
				w.Fatalf("in epoch %d, peer %d does not sign for item %d", w.epoch(), id, i)
			}
		}
	}
}

func TestKeepersThatAreAwayOverAVersionAreWaitedFor(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		w := townWithAReport(t, 72)
		away := w.allKeepers()
		w.stop(away...)
		w.change()
		for range 8 {
			w.passEpochs(1)
			w.signers(1)
		}
		if w.restartAll(); wiped {
			w.wipe(away...)
		}
		if w.passEpochs(2); !wiped {
			w.needAllToSign(1)
			w.needNoDoubt()
		}
		w.restartAll()
		w.passEpochs(2)
		w.signers(1)
	}
}

func TestALossOutlastsVersionsThatFollowClosely(t *testing.T) {
	w := townWithAReport(t, 72)
	w.wipe(w.allKeepers()...)
	for range 3 {
		w.change()
		w.passEpochs(1)
		w.signers(1)
	}
}

func TestALossOutlastsAWipeOfTheNewHome(t *testing.T) {
	w := townWithAReport(t, 72)
	w.wipeKeepers(0, 1)
	for range 2 {
		w.change()
		w.passEpochs(2)
		w.wipeKeepers(0)
		w.signers(1)
	}
}

func TestDisksThatAreAllReplacedAfterAVersionLoseNoElder(t *testing.T) {
	w := townWithAReport(t, 72)
	w.change()
	w.passEpochs(2)
	for c := range w.net.Layout.Committees() {
		w.wipe(numbers(w.net.Layout.Members(c))...)
		w.passEpochs(2)
		w.needNoDoubt()
	}
	w.reboot(w.houses...)
	w.passEpochs(1)
	w.needNoDoubt()
	w.change()
	w.passEpochs(1)
	w.needAllToSign(1)
	w.needNoDoubt()
}

func TestEldersAreSoonHeardThoughAFifthAreAway(t *testing.T) {
	w := townWithAReport(t, 300)
	w.stop(lo.Range(60)...)
	for range 3 {
		w.change()
		w.pass(6 * time.Second)
		w.needNoDoubt()
	}
}
