package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// All crash, with an item listed. Those that come back trust their disks.
func TestPeersWithTrustedDisksAreSoonSureThoughSomeStayAway(t *testing.T) {
	for _, c := range []struct{ members, back, links int }{{3, 2, 64}, {5, 3, 64}, {7, 6, 64}, {19, 13, 64}, {60, 59, 16}} {
		t.Run(fmt.Sprint(c.back, " of ", c.members), func(t *testing.T) {
			w := newTown(t, c.members, time.Minute, func(s *roster.Sizes) { s.Links = c.links })
			w.trustDisks = true
			all, listed := w.Roster.IDs(), w.item(evidence.Stamp)
			back := all[:c.back]
			w.deliver(listed, all...)
			w.wantShown(all, listed)
			w.kill(all...)
			w.run(30 * time.Second)
			w.restart(back...)
			w.denyNothing(10*time.Second, listed, back)
			w.awaitDenials(0, back...)
		})
	}
}

func TestARestartOnATrustedDiskWhileTwoOfFiveAreAwayCostsSeconds(t *testing.T) {
	w := newTown(t, 5, time.Minute)
	w.trustDisks = true
	w.kill(0, 3, 4)
	w.run(8 * time.Second)
	w.restart(0)
	w.run(10 * time.Second)
	w.awaitDenials(0, 0, 1, 2)
}

// Each is intact at its second start, and its log says that it was sound when the snapshot was taken.
func TestARestartMakesNoSnapshotSound(t *testing.T) {
	for _, after := range []time.Duration{0, step, 5 * time.Second} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			w := newTown(t, 7, time.Minute)
			w.trustDisks = true
			all, lost := w.Roster.IDs(), w.item(evidence.Stamp)
			w.run(5 * time.Second)
			snapshots := w.backUp(all[1:])
			w.deliver(lost, all...)
			w.wantShown(all, lost)
			w.kill(all...)
			for _, id := range all[1:] {
				p := w.peers[id]
				p.log, p.restored = snapshots[id], true
				w.restart(id)
				p.log.Sync() // Only a sync renews the mark.
				p.restored = false
			}
			w.run(after)
			w.restart(all[1:]...)
			w.denyNothing(30*time.Second, lost, all[1:])
		})
	}
}

// The machines are resumed from snapshots of their memory, and the nodes are then restarted.
func TestARestartHidesNoLeapOfTheClock(t *testing.T) {
	w := newTown(t, 7, time.Minute)
	w.trustDisks = true
	back := w.Roster.IDs()[1:]
	w.kill(0)
	for _, id := range back {
		w.peers[id].ahead = 10 * time.Second
	}
	w.run(3 * time.Second)
	w.restart(back...)
	w.denyNothing(30*time.Second, w.item(evidence.Stamp), back)
}

// dropSixOfEleven writes off the six, which miss that in some way. It returns an item that the rest then list.
func dropSixOfEleven(t *testing.T, miss func(w *world, six []roster.ID)) (w *world, item evidence.Item, six []roster.ID) {
	w = newArena(t, 11, 10*time.Second)
	w.trustDisks = true
	members, six := w.Roster.IDs()[:5], w.Roster.IDs()[5:]
	w.run(5 * time.Second)
	w.parted = func(x, y roster.ID) bool { return slices.Contains(six, x) || slices.Contains(six, y) }
	w.relink()
	miss(w, six)
	w.giveVersion(w.Next(w.epoch()+roster.Notice, func(d *roster.Draft) {
		d.WritesOff = true
		for _, id := range six {
			if err := d.Leave(id); err != nil {
				t.Fatal(err)
			}
		}
	}), members...)
	w.runEpochs(roster.Notice + 1)
	item = w.item(evidence.Stamp)
	w.deliver(item, members...)
	w.await("the listing", w.Genesis.Epoch, func() bool { return w.flagged(item, members...) })
	w.parted = func(x, y roster.ID) bool { return slices.Contains(six, x) != slices.Contains(six, y) }
	return w, item, six
}

func TestPeersThatWereDroppedWhileDownDoNotVouchForEachOther(t *testing.T) {
	w, item, six := dropSixOfEleven(t, func(w *world, six []roster.ID) { w.kill(six...) })
	w.restart(six...)
	w.denyNothing(rules.Retain*w.Genesis.Epoch, item, six)
}

// They were sound when they started, and had no epoch by which to notice the time pass.
func TestPeersThatWereDroppedWhileStartingDoNotVouchForEachOther(t *testing.T) {
	w, item, six := dropSixOfEleven(t, func(w *world, six []roster.ID) { w.restart(six...) })
	w.relink()
	w.denyNothing(rules.Retain*w.Genesis.Epoch, item, six)
}

// confirm gives some peers the authorities' word, as their nodes would get it.
func (w *world) confirm(ids ...roster.ID) {
	for _, id := range ids {
		if w.peers[id].Standing().Unconfirmed {
			w.peers[id].ConfirmRoster(w.wall())
		}
	}
}

// One of five stays away. For five epochs the rest are cut into pairs, or are down and trust their disks.
func TestALongOutageEndsOnTheAuthoritiesWord(t *testing.T) {
	for _, down := range []bool{false, true} {
		t.Run(fmt.Sprint("down: ", down), func(t *testing.T) {
			w := newTown(t, 5, 20*time.Second)
			w.trustDisks = down
			up := span(1, 5)
			w.kill(0)
			if w.setApart(1, 2); down {
				w.kill(up...)
			}
			w.runEpochs(5)
			if w.setApart(); down {
				w.restart(up...)
			}
			w.denyNothing(5*time.Second, w.item(evidence.Stamp), up)
			w.confirm(up...)
			w.awaitDenials(10*time.Second, up...)
		})
	}
}

// The word says nothing of a disk, and nothing of versions that are made after it.
func TestTheAuthoritiesWordMakesNoSnapshotSoundAndDoesNotLast(t *testing.T) {
	a, lost, back, _ := rollBack(t, 24)
	a.run(time.Second)
	for _, id := range back {
		a.peers[id].ConfirmRoster(a.wall())
	}
	a.denyNothing(30*time.Second, lost, back)

	w, item, six := dropSixOfEleven(t, func(w *world, six []roster.ID) {
		w.runEpochs(roster.Notice + 1)
		w.confirm(six...)
	})
	w.relink()
	w.denyNothing(rules.Retain*w.Genesis.Epoch, item, six)
}

// This is the core alone. A node among five or seven also waits for clearings.
func TestARebootedBareMajorityFlagsOnTheAuthoritiesWord(t *testing.T) {
	for members, up := range map[int]roster.ID{3: 2, 5: 3, 7: 4} {
		t.Run(fmt.Sprint(up, " of ", members), func(t *testing.T) {
			w := newTown(t, members, time.Minute)
			w.attended = true
			listed := w.item(evidence.Stamp)
			w.deliver(listed, w.Roster.IDs()...)
			w.wantShown(w.Roster.IDs(), listed)
			w.kill(span(up, roster.ID(members))...)
			w.backup(0, false)()
			if w.run(15 * time.Second); w.flagged(listed, 0) {
				t.Fatal("it has gone on with nobody's word")
			}
			w.confirm(0)
			w.await("the listing", 10*time.Second, func() bool { return w.flagged(listed, span(0, up)...) })
		})
	}
}

// The authorities have the version, so they give no such word.
func TestASnapshotRevivesNoOldVersionAmongThreeThatHaveAuthoritiesToAsk(t *testing.T) {
	w := newTown(t, 3, 20*time.Second)
	w.attended = true
	w.forgetAHandover(w.backup(1, false))
}

func TestTalliesOnTrustedDisksAreSoonWholeThoughOneStaysAway(t *testing.T) {
	w := newTown(t, 7, time.Minute, withAnHour)
	w.trustDisks = true
	item, back := w.item(evidence.Claim), span(0, 6)
	w.save(item, 1, 6)
	w.kill(w.Roster.IDs()...)
	w.run(30 * time.Second)
	w.restart(back...)
	w.run(15 * time.Second)
	w.needTally(0, item, 2)
}

// Five of seven run for a while from copies on spare machines, which are then lost. The first machines have not rebooted, and their logs are as they left them.
func TestMembersThatFailBackToTheirFirstMachinesDenyNothing(t *testing.T) {
	w := newTown(t, 7, time.Minute)
	moved, lost := span(1, 6), w.item(evidence.Stamp)
	w.run(5 * time.Second)
	w.kill(moved...)
	first := slices.Clone(w.peers)
	for _, id := range moved {
		w.backup(id, true)()
	}
	w.awaitDenials(15*time.Second, w.Roster.IDs()...)
	w.kill(6)
	w.deliver(lost, span(0, 6)...)
	w.wantShown(span(0, 6), lost)
	w.setApart(0)
	w.kill(moved...)
	w.peers = first
	w.restart(span(1, 7)...)
	w.denyNothing(30*time.Second, lost, span(1, 7))
}
