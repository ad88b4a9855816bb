package ambush

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// breakDisk has a peer's next sync hang, or fail.
func (a *world) breakDisk(id roster.ID, fails bool) {
	p := a.peers[id]
	p.diskHangs = true
	if !a.within(5*time.Second, func() bool { return p.syncing }) {
		a.Fatalf("peer %d writes nothing", id)
	}
	if fails {
		p.Synced(errors.New("no space left on device"))
	}
}

// Two majorities of nine meet only at the last peer, which stores nothing. It is restarted, with room, once the first has crashed.
func TestAJurorThatStoresNothingMakesNoListingThatOthersDeny(t *testing.T) {
	for _, fails := range []bool{true, false} {
		a := newArena(t, 9, time.Minute)
		all := a.Roster.IDs()
		first, second, broken := all[:4], all[4:8], all[8]
		restart := a.snapshot(broken)
		a.breakDisk(broken, fails)
		a.parted = func(x, y roster.ID) bool { return slices.Contains(second, x) != slices.Contains(second, y) }
		a.relink()
		a.run(6 * time.Second)
		item := a.item(evidence.Stamp)
		a.deliver(item, first...)
		a.run(4 * time.Second)
		_, listed := a.peers[first[0]].List().Certified(item)
		var late []func()
		for _, id := range first {
			late = append(late, a.snapshot(id))
		}
		a.kill(first...)
		a.parted = nil
		restart()
		if a.run(20 * time.Second); listed && a.verdicts(item, second...)["not_popular"] > 0 {
			t.Errorf("fails=%v: of an item that was listed, the others say %v", fails, a.verdicts(item, second...))
		}
		for _, restore := range late {
			restore()
		}
		if !a.within(20*time.Second, func() bool { return a.flagged(item, all...) }) {
			t.Errorf("fails=%v: with all back they say %v", fails, a.verdicts(item, all...))
		}
	}
}

// With the liars, the peers whose disks have failed are half of the neighbours of those that return with old ones.
func TestPeersWhoseDisksHaveFailedDoNotVouchForOldDisks(t *testing.T) {
	a := newArena(t, 36, time.Minute)
	broken, old, absent := a.honest[:6], a.honest[6:14], a.honest[14:]
	for _, id := range broken {
		a.breakDisk(id, true)
	}
	var restores []func()
	for _, id := range slices.Concat(old, a.liars) {
		restores = append(restores, a.snapshot(id))
	}
	lost, working := a.item(evidence.Stamp), slices.Concat(old, absent, a.liars)
	a.Drop(scene.FirstProofs, scene.To(broken...)) // As if they were no jurors, or they would propose it again.
	a.deliver(lost, working...)
	if !a.within(20*time.Second, func() bool { return a.flagged(lost, working...) }) {
		t.Fatalf("before the outage they say %v", a.verdicts(lost, working...))
	}
	a.kill(working...)
	a.LiftAll()
	a.vouch(a.liars)
	for _, restore := range restores {
		restore()
	}
	if a.denyNothing(15*time.Second, lost, old); a.countStale(old...) > 0 {
		t.Errorf("%d peers are stale altogether, and so flag nothing", a.countStale(old...))
	}
}
