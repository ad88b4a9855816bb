package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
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
