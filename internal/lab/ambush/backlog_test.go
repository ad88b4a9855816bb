package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// pileUp gives each relay five minutes of the planned mail.
func (w *world) pileUp(relays ...roster.ID) {
	w.during(42*step, func() {
		for _, relay := range slices.Repeat(relays, 100) {
			w.deliver(w.item(evidence.Stamp), relay)
		}
	})
}

// A relay is cut off, and then down for six epochs. Its last report completes a count, at committees that it is not on.
func TestAllOfALongBacklogCountsWhenItsRelayIsBack(t *testing.T) {
	w := newTown(t, 18, 20*time.Second, func(s *roster.Sizes) { s.CommitteeSize, s.Window.Seconds = 6, 86400 })
	item := w.item(evidence.Stamp, 0)
	outside := w.others(5, w.Layout.Members(0), w.Layout.Members(w.Assign(item).Committee(1)))
	relay, asker := outside[0], outside[1]
	w.save(item, outside[2:]...)
	w.parted = func(a, _ roster.ID) bool { return a == relay }
	w.relink()
	w.pileUp(relay)
	w.deliver(item, relay)
	w.run(2 * time.Second)
	w.kill(relay)
	w.parted = func(roster.ID, roster.ID) bool { return false }
	w.run(6 * w.Genesis.Epoch)
	w.restart(relay)
	w.wantListed(item, asker, 4)
	w.wantHolder(asker, item, w.epoch(), relay)
}

// The reports are saved, and all lose power before a jury has listed the last.
func TestTheLastOfMuchMailBeforeALongOutageIsListed(t *testing.T) {
	w := newTown(t, 7, 20*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 86400 })
	item, holders := w.item(evidence.Stamp), []roster.ID{0, 1, 2, 3}
	w.pileUp(holders...)
	w.run(10 * time.Second)
	unheard := w.Drop(scene.Votes).MayBeIdle()
	w.save(item, holders...)
	w.kill(w.Roster.IDs()...)
	unheard.Lift()
	w.run(6 * w.Genesis.Epoch)
	w.restart(w.Roster.IDs()...)
	w.wantListed(item, 4, 4)
}

// A relay is cut off and then down, and meanwhile the roster changes twice.
func TestALongBacklogOutlivesItsRosterVersion(t *testing.T) {
	const relay, asker = 0, 4
	w := newTown(t, 7, 20*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 86400 })
	second := w.Next(3)
	w.change(second)
	w.change(second.Next(6))
	item := w.item(evidence.Stamp)
	w.save(item, 1, 2, 3)
	w.parted = func(a, _ roster.ID) bool { return a == relay }
	w.relink()
	w.pileUp(relay)
	w.deliver(item, relay)
	w.run(2 * time.Second)
	w.kill(relay)
	w.parted = func(roster.ID, roster.ID) bool { return false }
	w.run(12 * w.Genesis.Epoch)
	w.restart(relay)
	w.wantListed(item, asker, 4)
	w.wantHolder(asker, item, w.epoch(), relay)
}

// As in TestAllOfALongBacklogCountsWhenItsRelayIsBack, but the relay misses roster versions, or is killed again as it comes back.
func TestALongBacklogOutlivesFurtherTrouble(t *testing.T) {
	for name, tc := range map[string]struct {
		versions uint64
		life     time.Duration
	}{"a version": {versions: 1}, "two versions": {versions: 2}, "versions and a kill": {2, time.Second}, "a kill after 1 s": {life: time.Second}, "a kill after 2 s": {life: 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			const relay, asker = 0, 4
			w := newTown(t, 7, 20*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 86400 })
			item := w.item(evidence.Stamp)
			w.save(item, 1, 2, 3)
			w.parted = func(a, _ roster.ID) bool { return a == relay }
			w.relink()
			w.pileUp(relay)
			w.deliver(item, relay)
			w.run(2 * time.Second)
			w.kill(relay)
			w.parted = func(roster.ID, roster.ID) bool { return false }
			for i, next := uint64(0), w.Next; i < tc.versions; i++ {
				v := next(4+2*i, func(d *roster.Draft) { d.Sizes = w.Roster.Sizes })
				rulestest.Must(0, w.peers[asker].AddRoster(v.Roster))
				next = v.Next
			}
			w.run(14 * w.Genesis.Epoch)
			if w.restart(relay); tc.life > 0 {
				w.run(tc.life)
				w.kill(relay)
				w.restart(relay)
			}
			w.wantListed(item, asker, 4)
		})
	}
}

// Heads go on while no jury works. They must not pass, after a restart, for a sign that one did.
func TestMailIsRenewedThoughItsRelaysRestartInAStall(t *testing.T) {
	w := newTown(t, 7, 20*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	item, stall := w.item(evidence.Stamp), w.Drop(scene.Votes)
	w.save(item, 0, 1, 2, 3)
	w.run(w.Genesis.StartOf(3).Sub(w.wall()))
	for id := range roster.ID(4) {
		w.run(4 * time.Second)
		w.restart(id)
	}
	w.run(5 * w.Genesis.Epoch)
	stall.Lift()
	w.wantListed(item, 4, 4)
}

// A relay comes back with its clock a day ahead, which is set five seconds later.
func TestLateMailIsRenewedThoughTheClockWasFast(t *testing.T) {
	const relay, asker = 0, 4
	w := newTown(t, 7, 20*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	item := w.item(evidence.Stamp)
	w.save(item, 1, 2, 3)
	w.parted = func(a, _ roster.ID) bool { return a == relay }
	w.relink()
	w.deliver(item, relay)
	w.run(2 * time.Second)
	w.kill(relay)
	w.parted = func(roster.ID, roster.ID) bool { return false }
	w.run(6 * w.Genesis.Epoch)
	w.peers[relay].ahead = 24 * time.Hour
	w.restart(relay)
	w.run(5 * time.Second)
	w.peers[relay].ahead = 0
	w.wantListed(item, asker, 4)
}

// The relay starts again with so many later versions that its mail's own has left the chain.
func TestLateMailOutlivesMoreVersionsThanAreKept(t *testing.T) {
	const relay, asker = 0, 4
	w := newTown(t, 7, 20*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 86400 })
	item := w.item(evidence.Stamp)
	w.save(item, 1, 2, 3)
	w.parted = func(a, _ roster.ID) bool { return a == relay }
	w.relink()
	w.deliver(item, relay)
	w.run(2 * time.Second)
	w.kill(relay)
	w.parted = func(roster.ID, roster.ID) bool { return false }
	var versions []*roster.Roster
	for next := w.Next(3); len(versions) < roster.Kept; next = next.Next(next.Roster.FromEpoch + 2) {
		versions = append(versions, next.Roster)
		rulestest.Must(0, w.peers[asker].AddRoster(next.Roster))
		w.run(2 * w.Genesis.Epoch)
	}
	w.run(w.Genesis.Epoch)
	w.peers[relay].rosters, w.peers[relay].past = versions, func(uint64) *roster.Roster { return w.Roster }
	w.restart(relay)
	w.wantListed(item, asker, 4)
	w.wantHolder(asker, item, w.epoch(), relay)
}
