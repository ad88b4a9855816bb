package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// All come back from backups that are older than the version under which they saved a report.
func TestBackupsFromBeforeAVersionSignNoLowCountUnderIt(t *testing.T) {
	t.Run("no window", func(t *testing.T) { restoreAllAcrossAVersion(t, 0, 1) })
	t.Run("an hour", func(t *testing.T) { restoreAllAcrossAVersion(t, 3600, 8) })
}

func restoreAllAcrossAVersion(t *testing.T, windowSeconds, watchedEpochs int) {
	w := newTown(t, 5, 20*time.Second, func(s *roster.Sizes) { s.Window.Seconds = windowSeconds })
	all, item := w.Roster.IDs(), w.claimAt(0)
	w.run(6 * time.Second)
	backups, known := w.backUp(all), w.peers[0].rosters
	next := w.Next(3, func(*roster.Draft) {})
	w.change(next)
	w.runInto(6, time.Second)
	w.save(item, 0, 1, 2)
	w.kill(all...)
	for id, backup := range backups {
		w.peers[id].log, w.peers[id].restored, w.peers[id].rosters = backup, true, known
	}
	w.restart(all...)
	w.change(next)
	for range watchedEpochs {
		w.run(10 * time.Second)
		w.ask(0, item, w.epoch())
		w.wantNoLowCount(0, nil, all...)
		w.run(10 * time.Second)
	}
}

func TestFoundersThatStartAfterTwoReseedsNeedNotWaitForTheLast(t *testing.T) {
	w := emptyTown(t, 7, 20*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	second := w.Next(3, func(*roster.Draft) {})
	third := second.Next(6, func(*roster.Draft) {})
	for _, p := range w.peers {
		p.rosters = []*roster.Roster{w.Roster, second.Roster, third.Roster}
	}
	w.runInto(30, 0)
	w.restart(0, 1, 2, 3, 4, 5)
	w.runInto(36, 0)
	item := w.claimAt(0)
	w.save(item, 0)
	if got := w.tally(1, item, w.epoch()); !got.Majority || got.Count != 1 {
		t.Errorf("the members signed %v", townCounts(got, nil))
	}
}

func TestMembersThatAreAllWipedAreNoNewNetwork(t *testing.T) {
	t.Run("version 2", func(t *testing.T) {
		wipeEveryMember(t, func(w *world) { w.change(w.Next(3, func(*roster.Draft) {})) })
	})
	t.Run("their marks stay", func(t *testing.T) {
		wipeEveryMember(t, func(w *world) {
			for _, p := range w.peers {
				p.markShowsWipe = true
			}
		})
	})
}

// Their folders are then just those of founders who have copied them, and start late.
func TestMembersThatAreAllRestoredFromBeforeTheirFirstRunAreNoNewNetwork(t *testing.T) {
	wipeEveryMember(t, func(*world) {})
}

func wipeEveryMember(t *testing.T, first func(*world)) {
	w := newTown(t, 5, 20*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	all, item := w.Roster.IDs(), w.claimAt(0)
	first(w)
	w.runInto(4, time.Second)
	w.save(item, 0, 1, 2)
	w.kill(all...)
	w.wipe(all...)
	w.runInto(12, time.Second)
	w.ask(0, item, w.epoch())
	w.wantNoLowCount(0, nil, all...)
}

// One of five is stopped. The rest list an item, crash, and lose the rings that had it.
func TestMembersThatLostTheirRingsVouchForNobodyWhoWasAway(t *testing.T) {
	const away = 4
	w := newTown(t, 5, time.Minute)
	item, rest := w.claimAt(0), span(0, away)
	w.kill(away)
	backups := w.backUp(rest)
	w.deliver(item, rest...)
	w.await("the listing", 20*time.Second, func() bool { return w.flagged(item, rest...) })
	w.kill(rest...)
	for id, log := range backups {
		w.peers[id].log, w.peers[id].restored, w.peers[id].lostRing = log, true, true
	}
	w.restart(w.Roster.IDs()...)
	w.denyNothing(20*time.Second, item, rest)
	if w.verdicts(item, away)["not_popular"] > 0 {
		t.Error("the one that was away denies it")
	}
}
