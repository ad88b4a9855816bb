package window

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

var item = rulestest.Item(1)

func TestAnExpiredReportLeavesTheDiskThoughNoVersionIsMade(t *testing.T) {
	const reach = 10
	w := newTown(t, 5, reach)
	w.file(w.net.Report(item, 1, 1))
	w.passEpochs(reach + rules.MaxLate + carryEpochs + keptEpochs)
	if w.restartAll(); w.kept() != 0 {
		t.Errorf("%d reports outlast their last proof on the disk", w.kept())
	}
}

func TestAReportCountsOnceUntilItsWindowEnds(t *testing.T) {
	w := newTown(t, 7, 50)
	w.file(w.net.Report(item, 1, 1), w.net.Report(item, 2, 1), rulestest.Forged(w.net.Report(item, 3, 1)))
	w.passEpochs(20)
	w.file(w.net.Report(item, 2, 21), w.net.ReportAt(item, 2, w.wall))
	w.passEpochs(30)
	w.restartAll()
	w.needCount(item, 2)
	w.passEpochs(1)
	w.needCount(item, 1)
	if reports, _ := w.houses[3].Counting(item, 20); len(reports) != 2 || w.net.EpochOf(reports[1]) != 1 {
		t.Errorf("a later report hides an earlier one from an earlier epoch: %v", reports)
	}
	w.passEpochs(30)
	w.change()
	w.passEpochs(carryEpochs + keptEpochs)
	if w.restartAll(); w.kept() != 0 {
		t.Errorf("%d reports outlast their window and the next version on the disk", w.kept())
	}
}

func TestReportsFollowTheirCommitteesThroughRosters(t *testing.T) {
	const items, seats = 200, 2 * 14
	w := newTown(t, 70, 100)
	for i := range items {
		w.file(w.net.Report(rulestest.ItemOf(evidence.Claim, i), 69, 1))
	}
	w.passEpochs(3)
	w.change(func(d *roster.Draft) { d.LeaveAll(map[roster.ID]bool{69: true}) })
	for day := range 10 {
		w.pass(5 * time.Second)
		for i := range items {
			w.needCount(rulestest.ItemOf(evidence.Claim, i), 1)
		}
		w.passEpochs(2)
		if s := w.houses[68].store; len(s.shelf(1).entries) != s.Len() {
			t.Fatalf("on day %d a shelf has %d entries for %d reports", day, len(s.shelf(1).entries), s.Len())
		}
		if w.restartAll(); w.kept()-w.houses[69].store.Len() > items*seats {
			t.Fatalf("on day %d the peers keep %d reports, and %d are theirs", day, w.kept(), items*seats)
		}
		for p := 7 * day; p < 7*day+7; p++ {
			w.wipe(p)
		}
		w.passEpochs(1)
		w.change()
	}
}

func TestEmptyDisksDoNotVouchForEachOther(t *testing.T) {
	w := newTown(t, 7, 50)
	w.file(w.net.Report(item, 1, 1))
	w.passEpochs(10)
	w.stop(0, 1, 2)
	w.wipe(3, 4, 5)
	w.start(w.houses[6], true)
	w.passEpochs(10)
	for _, h := range w.houses[3:] {
		w.start(h, false)
	}
	w.passEpochs(10)
	w.needCaughtUp(false, 3, 4, 5, 6)
	w.restartAll()
	w.pass(5 * time.Second)
	w.needCaughtUp(true, 0, 1, 2, 3, 4, 5, 6)
	w.needCount(item, 1)
}

func TestAMajorityWithItsDisksNeedsNobodyElse(t *testing.T) {
	w := newTown(t, 7, 50)
	w.passEpochs(10)
	w.wall = w.wall.Add(20 * rulestest.Epoch)
	w.restartAll()
	w.stop(0, 1, 2)
	w.pass(5 * time.Second)
	w.needCaughtUp(true, 3, 4, 5, 6)
}

func TestANewCommitteeWaitsForTheOldKeepers(t *testing.T) {
	w := newTown(t, 400, 50)
	w.passEpochs(1)
	w.change()
	for _, h := range w.houses {
		h.down = h.seat.Committee() != 0
	}
	first := int(w.net.Layout.At(0, 0))
	w.passEpochs(2)
	w.needCaughtUp(false, first)
	w.restartAll()
	w.pass(5 * time.Second)
	w.needCaughtUp(true, first)
}

func TestALongerWindowKeepsWhatTheShorterHad(t *testing.T) {
	w := newTown(t, 7, 10)
	w.file(w.net.Report(item, 1, 1))
	w.passEpochs(8)
	w.change(func(d *roster.Draft) { d.Window = lasting(100) })
	w.passEpochs(90)
	w.restartAll()
	w.needCount(item, 1)
	w.change(func(d *roster.Draft) { d.Window = lasting(10) })
	w.needCount(item, 0)
}

func TestASchemeThatIsDroppedCountsNoMore(t *testing.T) {
	w := newTown(t, 7, 50)
	w.file(w.net.Report(item, 1, 1))
	w.passEpochs(8)
	w.needCount(item, 1)
	w.change(func(d *roster.Draft) {
		d.Policy = w.net.Policy().Clone()
		d.Policy.Schemes = []string{"claim"}
	})
	w.needCount(item, 0)
}

// Version 2 spreads late, so a claim of its first epoch was kept under the key that it replaces.
func TestAClaimThatIsMadeAnewTakesTheOldOnesPlace(t *testing.T) {
	w, claim, key := newTown(t, 7, 50), rulestest.ItemOf(evidence.Claim, 1), sig.FromSeed([32]byte{1})
	w.passEpochs(8)
	w.file(w.net.Report(claim, 1, 9))
	w.pass(time.Second)
	w.change(func(d *roster.Draft) { _ = d.Rekey(1, key.Public(), sig.VoteKey{1}) })
	for range 2 { // Only the member that it was filed with has it yet.
		if kept, _ := w.houses[0].Counting(claim, w.epoch()); len(kept) != 1 || w.net.CheckEvidence(kept[0]) != nil {
			t.Fatalf("peer 0 counts %d reports, or a false one", len(kept))
		}
		w.restartAll()
	}
	w.file(evidence.Report{Item: claim, Holder: 1, Evidence: w.net.NewClaim(key, claim, 1, w.wall)})
	w.passEpochs(3)
	w.needCount(claim, 1)
}

func TestAnEpochCostsTheSameInAnyWindow(t *testing.T) {
	sent := func(windowEpochs int) int {
		w := newTown(t, 7, windowEpochs)
		for i := range 500 {
			w.sent = 0
			w.file(w.net.Report(rulestest.Item(i), 1, w.epoch()))
			w.passEpochs(1)
		}
		return w.sent
	}
	if short, long := sent(5), sent(1000); long > short*21/20 {
		t.Errorf("an epoch takes %d bytes with a window of 5, and %d with one of 1,000", short, long)
	}
}

func TestLevelPartnersSendNoReports(t *testing.T) {
	const reports = 5000
	w := newTown(t, 7, 50)
	for i := range reports {
		w.file(w.net.Report(rulestest.Item(i), 1, 1))
	}
	w.passEpochs(8)
	w.sent = 0
	w.restartAll()
	w.pass(5 * time.Second)
	if w.needCaughtUp(true, 0, 6); w.sent > 5*reports {
		t.Errorf("a restart of all took %d bytes", w.sent)
	}
}

func TestOnlyAFreshReportIsProved(t *testing.T) {
	w := newTown(t, 7, 50)
	w.file(w.net.Reports(item, 5, 1)...)
	w.passEpochs(10)
	w.wipe(0)
	h := w.houses[0]
	for range 5 {
		w.wall = w.wall.Add(time.Second)
		out := h.Tick(w.now(h), w.heard, true)
		if w.deliver(0, out.Messages); len(out.Grown) > 0 {
			t.Fatalf("catching up made %v grow", out.Grown)
		}
	}
	w.needCount(item, 5)
	h.fresh[w.epoch()] = w.net.Reports(item, 1, w.epoch())
	if grown := h.Tick(w.now(h), w.heard, true).Grown; len(grown) != 1 || grown[0] != (role.Growth{Item: item, Epoch: w.epoch()}) {
		t.Errorf("a new copy made %v grow", grown)
	}
}

// fill gives a store a holder's made-up reports of an epoch, with the longest fingerprints, for as long as they have room.
func fill(s *Store, holder roster.ID, epoch uint64, peers int) (added int) {
	for ; ; added++ {
		r := &record{item: rulestest.Item(s.Len()) + item[1:], epoch: epoch, holder: holder}
		if !s.hasRoom(r, peers, partnersPool) {
			return added
		}
		s.add(r)
	}
}

func TestLiarsFillNeitherTheMemoryNorAnotherHoldersRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 768 MiB")
	}
	const peers, week = 7, 2016
	heap := func() uint64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return m.HeapAlloc
	}
	s, before := New(nil, nil, week), heap()
	for holder := range roster.ID(peers) {
		added := 0
		for epoch := range uint64(week + keptEpochs) {
			added += fill(s, holder, 1+epoch, peers)
		}
		if planned := 7 * roster.DefaultDailyMail; added < 4*planned {
			t.Errorf("holder %d had room for %d reports, where %d are planned", holder, added, planned)
		}
	}
	if took := heap() - before; took > uint64(s.Bytes()) || s.Bytes() > roster.WindowBytes {
		t.Errorf("the store takes %d MiB, and says %d", took>>20, s.Bytes()>>20)
	}
}

func FuzzTake(f *testing.F) {
	f.Add([]byte{askForm, 1, 0, 0, 0, 1, 0, 0})
	f.Add(append([]byte{pageForm, 3, 0xff, 0xff, 0xff, 0xff, 0x13, 1, 1, 1, 5, 9, 109}, rulestest.New(7).Report(item, 2, 1).Pack(nil)...))
	f.Fuzz(func(t *testing.T, body []byte) {
		w := newTown(t, 7, 50)
		w.file(w.net.Report(item, 1, 1))
		for _, h := range w.houses[1:] {
			h.partner(0).askedAt = time.Hour // So any page seems to answer an ask.
			w.deliver(0, []wire.Message{{Kind: wire.Window, To: h.id, Body: body}})
		}
		w.houses[1].fresh[1] = w.net.Reports(rulestest.Item(2), 1, 1)
		w.passEpochs(3)
		w.needCount(rulestest.Item(2), 1)
		if reports, _ := w.houses[1].Counting(item, 2); len(reports) > 1 {
			t.Errorf("it counts %v", reports)
		}
	})
}

func TestAWeekOfPlannedMailIsFetchedAboutOnce(t *testing.T) {
	const peers, week = 7, 2016
	each := peers * roster.DefaultDailyMail / 288
	if testing.Short() {
		each = 8
	}
	w := newTown(t, peers, week)
	w.wall = w.wall.Add(week * rulestest.Epoch)
	for epoch := range week {
		var reports []evidence.Report
		for i := range each {
			reports = append(reports, w.net.Report(rulestest.Item(epoch*each+i), roster.ID(i%peers), uint64(1+epoch)))
		}
		w.houses[0].take(w.now(w.houses[0]), half, reports)
	}
	w.passEpochs(2)
	w.sent = 0
	w.wipe(0)
	w.pass(5 * time.Second)
	if w.needCaughtUp(true, 0); w.kept() != peers*week*each || w.sent > 2*evidence.Bytes*week*each {
		t.Errorf("the peers keep %d reports, want %d; the wiped one's took %d bytes", w.kept(), peers*week*each, w.sent)
	}
}

// Among 70 a new version brings other items, so what a keeper had under the last excuses nothing.
func TestAKeeperWaitsForJustWhatItMayHaveMissed(t *testing.T) {
	const items = 100
	for _, peers := range []int{7, 70} {
		for name, comeBack := range map[string]func(*town, *house){
			"a cut":     func(w *town, h *house) { h.CatchUpAnew(w.now(h)) },
			"a restart": func(w *town, h *house) { w.start(h, false) },
			"a version": func(w *town, _ *house) { w.change() },
		} {
			w := newTown(t, peers, 200)
			h := w.houses[w.net.Layout.At(0, 1)]
			for i := range items {
				h.down = i >= items/2
				w.file(w.net.Report(rulestest.Item(i), 1, w.epoch()))
				w.pass(rulestest.Epoch / 5)
			}
			w.passEpochs(3)
			comeBack(w, h)
			for i := range items {
				keepers := h.keepersOf(rulestest.Item(i))
				kept, _ := h.Counting(rulestest.Item(i), w.epoch())
				lacks := len(kept) == 0 && slices.Contains(keepers[:], uint16(h.seat.Committee()))
				if dated := uint64(1 + i/5); lacks && len(h.owed(w.now(h), &partner{due: []uint64{dated}})) == 0 {
					t.Errorf("after %s among %d, it would not wait for item %d", name, peers, i)
				}
			}
			if waits := len(h.owed(w.now(h), &partner{due: []uint64{1}})) > 0; waits != (peers == 70 && name == "a version") {
				t.Errorf("after %s among %d, it waits for the first shelf: %v", name, peers, waits)
			}
		}
	}
}

// Each member has the same long shelf, and then one report that no other has.
func TestShelvesThatHardlyDifferAreComparedSlowly(t *testing.T) {
	const peers, common = 16, 8 * params.PageReports
	w := newTown(t, peers, 50)
	var reports []evidence.Report
	for i := range common {
		reports = append(reports, w.net.Report(rulestest.Item(2+i), 0, w.epoch()))
	}
	for _, h := range w.houses {
		h.fresh[w.epoch()] = append(slices.Clip(reports), w.net.Report(item, h.id, w.epoch()))
	}
	page := len(evidence.PackAll(reports[:params.PageReports]))
	for range 3 * rulestest.Epoch / time.Second {
		before := w.sent
		if w.pass(time.Second); w.sent-before > peers*peers*page {
			t.Fatalf("in one second, each was sent %d pages", (w.sent-before)/peers/page)
		}
	}
	w.needCount(item, peers)
}

func TestAReportAtTheEndOfALongShelfIsPassedOnInThreeEpochs(t *testing.T) {
	const peers = 11 // A rest is then one of the town's steps.
	w := newTown(t, peers, 50)
	var reports []evidence.Report
	for i := range 70 * params.PageReports {
		reports = append(reports, w.net.Report(rulestest.Item(2+i), roster.ID(i%peers), w.epoch()))
	}
	for _, h := range w.houses {
		h.fresh[w.epoch()] = slices.Clip(reports)
	}
	w.file(w.net.Report(item, 0, w.epoch()))
	w.passEpochs(3)
	w.needCount(item, 1)
}
