package plane_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// missMail has three of five miss four epochs of ordinary mail, when their shelves take so many percent of their budget.
func missMail(t *testing.T, percent int64) {
	w := newWorld(t, 5, 1, func(s *roster.Sizes) { shape(5, 1)(s); s.PlannedMail, s.Window.Seconds = 20, 7*24*3600 })
	all := w.Roster.IDs()
	r := w.save(w.item(), 0)
	w.flood(6*w.Genesis.Epoch, 25, all...)
	w.budget = w.nodes[0].Shelves.Bytes() * 100 / percent
	for _, id := range all {
		w.start(id, plane.Intact)
	}
	w.awaitCaughtUp(all...)
	w.kill(all[2:]...)
	w.flood(4*w.Genesis.Epoch, 25, all[:2]...)
	for _, id := range all[2:] {
		w.start(id, plane.Intact)
	}
	w.run(time.Minute)
	if w.nodes[0].Full() {
		t.Fatal("the disks are full")
	}
	if tally := w.tally(0, r.Item); !tally.Majority {
		t.Errorf("a minute after the outage a tally is stale, with %d signed counts", len(tally.Tallies))
	}
}

func TestTalliesAreSoonCurrentAfterAnOutageWithRoomyDisks(t *testing.T) {
	t.Parallel()
	missMail(t, 10)
}

func TestTalliesAreSoonCurrentAfterAnOutageWithHalfFullDisks(t *testing.T) {
	t.Parallel()
	if !knownbug.Open(t, "L303", `^a minute after the outage a tally is stale`) {
		missMail(t, 51)
	}
}
