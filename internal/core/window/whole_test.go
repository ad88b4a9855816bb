package window

import (
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// townWithAReport has had it for so long that only the window does.
func townWithAReport(t *testing.T, peers int) *town {
	w := newTown(t, peers, 50)
	for _, h := range w.houses {
		h.store.MarkNew()
	}
	w.file(w.net.Report(item, 1, 1))
	w.passEpochs(10)
	return w
}

func (w *town) keepers(choice int) []roster.ID {
	return w.net.Layout.Members(w.net.Assign(item).Committee(choice))
}

func (w *town) wipeKeepers(choices ...int) {
	for _, choice := range choices {
		for _, id := range w.keepers(choice) {
			w.wipe(int(id))
		}
	}
	w.passEpochs(2)
}

func (h *house) snapshot() *rulestest.Log {
	copied := new(rulestest.Log)
	rulestest.Must(h.log.Replay(func(epoch uint64, _ int64, record []byte) { rulestest.Must(copied.Append(epoch, record)) }))
	copied.Sync()
	return copied
}

func (w *town) reboot(houses ...*house) {
	for _, h := range houses {
		w.start(h, false)
		h.store.Doubt()
		w.seat(h, h.store)
	}
}

// signers returns how many of the item's home would sign its count, and fails if one would sign another than this.
func (w *town) signers(count int) (n int) {
	w.Helper()
	for _, id := range w.keepers(0) {
		if h := w.houses[id]; !h.down && h.CaughtUp() && h.HasAll(item, w.epoch()) {
			if reports, _ := h.Counting(item, w.epoch()); len(reports) != count {
				w.Fatalf("peer %d would sign a count of %d, and not %d", id, len(reports), count)
			}
			n++
		}
	}
	return n
}

func TestKeepersThatHaveAllLostAReportSignNothingWhileItCounts(t *testing.T) {
	for peers, choices := range map[int][]int{7: {0}, 72: {0, 1}} {
		w := townWithAReport(t, peers)
		w.wipeKeepers(choices...)
		for range 2 {
			w.needCaughtUp(true, int(w.keepers(0)[0]))
			w.signers(1)
			w.restartAll()
			w.passEpochs(10)
		}
		if w.passEpochs(31); w.signers(0) != len(w.keepers(0)) {
			t.Errorf("among %d, only %d sign once the window has passed", peers, w.signers(0))
		}
	}
}

func TestNewKeepersSignNothingOfWhatAllOldOnesHaveLost(t *testing.T) {
	w := townWithAReport(t, 72)
	w.wipeKeepers(0, 1)
	w.change()
	w.passEpochs(2)
	w.signers(1)
}

func TestALossIsKnownThroughVersionsRestartsAndWipesAndCostsOnlyItsOwnItems(t *testing.T) {
	w := townWithAReport(t, 72)
	spared, lost := item, w.net.Assign(item)
	for i := 2; w.net.Assign(spared).Home == lost.Home || w.net.Assign(spared).Home == lost.Committee(1); i++ {
		spared = rulestest.Item(i)
	}
	w.wipeKeepers(0, 1)
	for i := range 3 {
		w.change()
		w.passEpochs(2)
		w.restartAll()
		w.wipe(lo.RangeFrom(24*i, 24)...)
		w.passEpochs(2)
		w.signers(1)
		for _, id := range w.net.Layout.Members(w.net.Assign(spared).Home) {
			if h := w.houses[id]; !h.CaughtUp() || !h.HasAll(spared, w.epoch()) {
				t.Fatalf("after %d changes, peer %d does not sign for an item that lost nothing", i+1, id)
			}
		}
	}
	if w.passEpochs(40); w.signers(0) != len(w.keepers(0)) {
		t.Errorf("only %d sign once the window has passed", w.signers(0))
	}
}

func TestLiarsWhoSayThatAllIsLostStopNoTally(t *testing.T) {
	w := townWithAReport(t, 72)
	first := deal{string(w.net.Roster.Seed), w.net.Layout.Committees()}
	w.change()
	liars := w.keepers(0)[:(len(w.keepers(0))-1)/2]
	for range 30 {
		for _, id := range liars {
			for c := range first.committees {
				w.houses[id].store.setLoss(loss{first, c}, w.epoch())
			}
		}
		w.pass(time.Second)
	}
	if w.signers(1) != len(w.keepers(0)) {
		t.Errorf("only %d sign", w.signers(1))
	}
}

// wipeInTheLastEpoch stops some peers, and brings them back empty half an epoch before the next version.
func (w *town) wipeInTheLastEpoch(ids []roster.ID) {
	peers, first := numbers(ids), w.epoch()+3
	w.stop(peers...)
	w.net.Later = []*roster.Roster{w.net.Next(first).Roster}
	w.pass(w.net.Genesis.StartOf(first).Sub(w.wall) - rulestest.Epoch/2)
	w.wipe(peers...)
	w.pass(rulestest.Epoch / 2)
	w.change()
	w.passEpochs(2)
}

func TestAVersionHidesNoLossOfKeepersThatAreBackInTheEpochBeforeIt(t *testing.T) {
	w := townWithAReport(t, 72)
	w.wipeInTheLastEpoch(slices.Concat(w.keepers(0), w.keepers(1)))
	w.signers(1)
}

func TestWipesJustBeforeAVersionStopNoTallyIfNothingIsLost(t *testing.T) {
	w := townWithAReport(t, 72)
	w.wipeInTheLastEpoch(slices.Concat(w.keepers(0)[1:], w.keepers(1)[1:]))
	if w.signers(1) != len(w.keepers(0)) {
		t.Errorf("only %d sign", w.signers(1))
	}
}

func TestAVersionHidesNoLossOfKeepersThatAreOnlyJustBack(t *testing.T) {
	w := townWithAReport(t, 72)
	for choice := range rules.Keepers {
		for _, id := range w.keepers(choice) {
			w.wipe(int(id))
		}
	}
	w.change()
	w.passEpochs(2)
	w.signers(1)
}

func TestAHomeAndItsTwinMayLoseTheirDisksInTurn(t *testing.T) {
	w := townWithAReport(t, 72)
	for _, choice := range []int{0, 1, 0} {
		if w.wipeKeepers(choice); w.signers(1) != len(w.keepers(0)) {
			t.Fatalf("only %d sign", w.signers(1))
		}
	}
}

// Four of seven save a report. Three of those stop, and the fourth is rebooted from a snapshot.
func TestARebootedKeeperDoesNotVouchForItself(t *testing.T) {
	w := townWithAReport(t, 7)
	snapshot := w.houses[3].snapshot()
	w.stop(4, 5, 6)
	w.houses[0].fresh[w.epoch()] = append(w.houses[0].fresh[w.epoch()], w.net.Report(item, 2, w.epoch()))
	w.passEpochs(3)
	w.stop(0, 1, 2)
	w.houses[3].log = snapshot
	w.reboot(w.houses[3])
	for _, h := range w.houses[4:] {
		w.start(h, false)
	}
	w.passEpochs(10)
	w.signers(2)
	w.reboot(w.houses...)
	if w.pass(5 * time.Second); w.signers(2) != 7 {
		t.Errorf("with all back from a power cut, only %d sign", w.signers(2))
	}
}

// A wiped holder has signed a claim again, and each keeper has another signature of it. So their sums never agree.
func TestShelvesThatHardlyDifferHoldUpNoRestart(t *testing.T) {
	const pages = 24
	w := newTown(t, 7, 50)
	for i := range pages * params.PageReports {
		w.file(w.net.Report(rulestest.Item(2+i), 0, w.epoch()))
	}
	w.passEpochs(3)
	w.restartAll()
	for _, h := range w.houses {
		h.store.changed[0].entries[0].term += uint64(h.id)
	}
	w.pass(pages / 2 * time.Second)
	w.needCaughtUp(true, 0, 1, 2, 3, 4, 5, 6)
}

// Five of eleven are whole, five start for the first time or have lost their disks, and one is away.
func TestNewcomersThatStartLateWaitForNoOtherNewcomer(t *testing.T) {
	for first, want := range map[bool]int{true: 10, false: 0} {
		w := townWithAReport(t, 11)
		w.restartAll()
		w.wipe(5, 6, 7, 8, 9)
		for _, h := range w.houses[5:] {
			h.store.FirstStart = first
		}
		w.stop(10)
		if w.passEpochs(1); w.signers(1) != want {
			t.Errorf("first start: %v; %d sign", first, w.signers(1))
		}
	}
}

func TestRebootedKeepersTakeTheWordOfMatesThatStayedCaughtUp(t *testing.T) {
	for rebooted, want := range map[int]int{2: 5, 3: 2} {
		w := townWithAReport(t, 7)
		w.stop(5, 6)
		w.reboot(w.houses[:rebooted]...)
		if w.passEpochs(1); w.signers(1) != want {
			t.Errorf("with %d rebooted, %d sign", rebooted, w.signers(1))
		}
	}
}

// Two of seven are away, and two more are down for long enough that the other three lose touch.
func TestKeepersCatchUpAfterASlowRebootWhileTwoAreAway(t *testing.T) {
	if knownbug.Open(t, "J44", `only 0 sign`) {
		return
	}
	w := townWithAReport(t, 7)
	w.stop(5, 6)
	w.reboot(w.houses[:2]...)
	for _, h := range w.houses[2:5] {
		h.CatchUpAnew(w.now(h))
	}
	if w.passEpochs(1); w.signers(1) != 5 {
		t.Errorf("only %d sign", w.signers(1))
	}
}
