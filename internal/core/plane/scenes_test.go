package plane_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// town has six committees of five.
func town(t *testing.T) *world {
	t.Parallel()
	return newWorld(t, 30, 1, shape(5, 1))
}

// village has one committee.
func village(t *testing.T, peers int) *world {
	t.Parallel()
	return newWorld(t, peers, 1, shape(peers, 1))
}

func (w *world) wantWholeOrStale(asker roster.ID, r evidence.Report) {
	w.Helper()
	if tally := w.tally(asker, r.Item); tally.Majority && !has(tally, r.Holder) {
		w.Errorf("a tally lacks peer %d's saved report, and is not stale", r.Holder)
	}
}

func (w *world) wantWhole(asker roster.ID, r evidence.Report) {
	w.Helper()
	if tally := w.tally(asker, r.Item); !tally.Majority || !has(tally, r.Holder) {
		w.Errorf("a tally of peer %d's saved report has %d holders, %d signed counts, and vouches from epoch %d", r.Holder, tally.Count, len(tally.Tallies), tally.Since)
	}
}

func (w *world) awaitHome(r evidence.Report, limit time.Duration) {
	w.Helper()
	w.await("every member of the home to have a report", limit, func() bool { return len(w.lacking(r)) == 0 })
}

func (w *world) awaitCaughtUp(ids ...roster.ID) {
	w.Helper()
	w.await("members to catch up", 15*time.Second, func() bool {
		return !slices.ContainsFunc(ids, func(id roster.ID) bool { return !w.nodes[id].Status().CaughtUp })
	})
}

func TestAWipedHomeIsRefilledWithoutTheHolder(t *testing.T) {
	w := town(t)
	holder := w.Layout.At(0, 0) // No other committee has carried its report.
	r := w.save(w.item(0), holder)
	w.run(2 * time.Second)
	w.wipe(w.Layout.Members(0)...)
	w.awaitHome(r, 5*time.Second)
	w.wantWholeOrStale(w.outsider(0), r)
}

func TestCarriedReportsOutliveAVersion(t *testing.T) {
	w := town(t)
	item := w.item(0)
	twin := w.Assign(item).Committee(1)
	holder := w.outsider(0, twin)
	w.tamper = func(_, to roster.ID, m wire.Message) []wire.Message {
		if w.Layout.PlaceOf(to).Committee != w.Layout.PlaceOf(holder).Committee && m.Kind.In(wire.Page, wire.Ask) {
			return nil
		}
		return []wire.Message{m}
	}
	r := w.deliver(item, holder)
	w.run(2 * time.Second)
	w.kill(holder)
	w.reseed()
	w.tamper = nil
	w.awaitHome(r, 5*time.Second)
}

func TestReportsMeetInASpareWhileHomeAndTwinAreDown(t *testing.T) {
	w := town(t)
	item := w.item(0)
	assigned := w.Assign(item)
	early := w.save(item, w.outsider(0, assigned.Committee(1), assigned.Committee(2)))
	w.kill(slices.Concat(w.Layout.Members(0), w.Layout.Members(assigned.Committee(1)), []roster.ID{early.Holder})...)
	w.await("the spare to have a report whose holder is gone", 5*time.Second, func() bool {
		return slices.ContainsFunc(w.Layout.Members(assigned.Committee(2)), func(id roster.ID) bool { return w.keeps(id, early) })
	})
}

func TestSnapshotsOfAMajorityVouchForNothingWhileTheRestAreAway(t *testing.T) {
	w := village(t, 7)
	backups := map[roster.ID]*rulestest.Log{}
	for id := range roster.ID(5) {
		backups[id] = w.nodes[id].log.Snapshot()
	}
	r := w.save(w.item(), 6)
	w.run(2 * time.Second)
	w.kill(w.Roster.IDs()...)
	for id := range roster.ID(5) {
		w.nodes[id].log = backups[id]
		w.start(id, plane.Rebooted)
	}
	w.run(3 * time.Minute)
	w.wantWholeOrStale(0, r)
	w.start(5, plane.Intact)
	w.start(6, plane.Intact)
	w.awaitCaughtUp(w.Roster.IDs()...)
	w.awaitHome(r, 0)
	w.wantWholeOrStale(0, r)
	w.trustDisks = true // They now have all that any disk has, so the operators accept that.
	for id := range roster.ID(5) {
		w.nodes[id].log.Sync()
		w.start(id, plane.Intact)
	}
	w.awaitCaughtUp(w.Roster.IDs()...)
	w.wantWhole(0, r)
}

func TestAGeneralPowerCutCostsSecondsUnlessMostDisksMayBeSnapshots(t *testing.T) {
	for _, trusted := range []int{3, 5} { // of each five
		t.Run(fmt.Sprint(trusted), func(t *testing.T) {
			w := town(t)
			r := w.save(w.item(), 0)
			w.kill(w.Roster.IDs()...)
			for _, id := range w.Roster.IDs() {
				w.trustDisks = w.Layout.PlaceOf(id).Seat < trusted
				w.start(id, plane.Rebooted)
			}
			w.run(2 * time.Second)
			w.wantWhole(1, r)
		})
	}
}

func TestDisksCanBeReplacedInTurnAcrossVersions(t *testing.T) {
	w := town(t)
	r := w.save(w.item(), 0)
	for _, id := range w.Roster.IDs() {
		if id%10 == 0 {
			w.reseed()
			w.run(20 * time.Second)
		}
		w.wipe(id)
		w.awaitCaughtUp(id)
	}
	w.wantWhole(1, r)
}

func TestAFormerCommitteeIsAskedUntilItsReportsAreInherited(t *testing.T) {
	w := town(t)
	r := w.save(w.item(), 0)
	w.tamper = func(_, _ roster.ID, m wire.Message) []wire.Message {
		if m.Version > 1 && m.Kind == wire.Page {
			return nil
		}
		return []wire.Message{m}
	}
	w.reseed()
	w.run(5 * time.Second)
	if tally := w.tally(1, r.Item); !has(tally, r.Holder) {
		t.Error("a tally lacks a report that its former home still has")
	}
}

func TestEarlierVersionsReportsAreReleasedOnceTheyAreInherited(t *testing.T) {
	w := town(t)
	var mail []evidence.Report
	for i := range 300 {
		mail = append(mail, w.deliver(w.item(), roster.ID(i%30)))
	}
	w.run(time.Minute)
	first := w.kept(w.Roster.IDs()...)
	for range 3 {
		w.reseed()
		w.run(15 * time.Minute)
	}
	if last := w.kept(w.Roster.IDs()...); last > first*5/4 {
		t.Errorf("a peer kept at most %d reports under the first version, and keeps %d under the fourth", first, last)
	}
	for _, r := range mail {
		w.awaitHome(r, 0)
	}
	w.wantWhole(1, mail[0])
}

// flood has some peers claim so many new items in each second.
func (w *world) flood(d time.Duration, perSecond int, by ...roster.ID) {
	for range d / tick {
		for _, id := range by {
			for range perSecond / int(time.Second/tick) {
				w.deliver(w.item(), id)
			}
		}
		w.step()
	}
}

func (w *world) kept(ids ...roster.ID) (most int) {
	for _, id := range ids {
		most = max(most, w.nodes[id].Shelves.Kept())
	}
	return most
}

func TestAFloodTakesAFixedShareAndHoldsUpNoQuietReport(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 55, 1, shape(5, 1))
	liars := w.Layout.Members(1)[:2]
	mate := w.Layout.At(1, 4)
	w.flood(4*time.Second, 4000, liars...)
	before := w.nodes[mate].Shelves.Bytes()
	w.flood(5*time.Second, 4000, liars...)
	const bytesInARow, budget = 160, 1575
	if rate := (w.nodes[mate].Shelves.Bytes() - before) / bytesInARow / 5; rate > 2*budget {
		t.Errorf("of 8,000 junk reports a second, the liars' mate takes %d", rate)
	}
	r := w.deliver(w.item(0), mate)
	w.flood(2*time.Second, 4000, liars...)
	if lacking := w.lacking(r); len(lacking) > 0 {
		t.Errorf("after 2 s, members %v lack a quiet report", lacking)
	}
	w.await("its receipt", 5*time.Second, func() bool { w.flood(tick, 4000, liars...); return w.saved(r) })
}

func TestALargeRelayHasAllItsMailSaved(t *testing.T) {
	w := town(t)
	w.flood(10*time.Second, 1000, 0)
	w.await("all receipts", 15*time.Second, func() bool { return w.nodes[0].Status().Saved == 10000 })
}

func TestAForgerGetsFewForgeriesStoredAndNoHonestPeerBlamed(t *testing.T) {
	w := town(t)
	forger := w.outsider(0)
	w.tamper = func(from, _ roster.ID, m wire.Message) []wire.Message {
		if page, err := plane.ReadPage(m.Body); from == forger && m.Kind == wire.Page && err == nil {
			for i, row := range page.Rows {
				if row.HasBody() {
					page.Rows[i].Report = rulestest.Forged(row.Report)
				}
			}
			m.Body = page.Pack()
		}
		return []wire.Message{m}
	}
	w.flood(5*time.Second, 1000, forger)
	if kept := w.kept(w.Layout.Members(0)...); kept > 5000*2/6+300 {
		t.Errorf("a member keeps %d reports, of which few over 1,700 can be true", kept)
	}
	for _, id := range w.Roster.IDs() {
		if id != forger {
			w.awaitHome(w.deliver(w.item(0), id), 5*time.Second)
		}
	}
}

func TestAFullDiskRefusesMailAndDropsNone(t *testing.T) {
	w := village(t, 5)
	w.budget = 1 << 20
	for _, id := range w.Roster.IDs() {
		w.start(id, plane.Intact)
	}
	r, n := w.save(w.item(), 0), w.nodes[1]
	for taken := 0; !n.Full() && n.Observe(n.moment(), w.ReportAt(w.item(), 1, w.wall()), plane.ToKeepers); taken++ {
		if taken > 1<<20/100 {
			t.Fatalf("a node with 1 MiB has taken %d reports", taken)
		}
		if taken%100 == 0 {
			w.step()
		}
	}
	w.run(5 * time.Minute)
	w.awaitHome(r, 0)
	w.save(w.item(), 2) // The flood has left the others room for quiet mail.
}

func TestOldShelvesAreServedFromSummariesAfterARestart(t *testing.T) {
	w := village(t, 5)
	for range 5 {
		w.flood(time.Second, 20, 0, 1)
		w.run(time.Minute)
	}
	w.run(4 * time.Minute)
	w.save(w.item(), 0) // Summaries go with the next sync.
	w.run(20 * time.Second)
	rows := 0
	w.tamper = func(_, _ roster.ID, m wire.Message) []wire.Message {
		if page, err := plane.ReadPage(m.Body); m.Kind == wire.Page && err == nil && m.Epoch < w.epoch()-1 {
			rows += len(page.Rows)
		}
		return []wire.Message{m}
	}
	w.start(2, plane.Intact)
	w.awaitCaughtUp(2)
	if rows > 0 {
		t.Errorf("after a restart, %d rows of old shelves are served again", rows)
	}
}
