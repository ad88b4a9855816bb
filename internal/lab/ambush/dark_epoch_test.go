package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// The power fails just as a version begins, so only the version before has made an update in that epoch.
func TestAnEpochOfAnOutageIsTalliedUnderItsOwnVersion(t *testing.T) {
	t.Parallel()
	w := emptyTown(t, 24, 10*time.Second)
	all, item := w.Roster.IDs(), w.item(evidence.Stamp)
	w.restart(all...)
	w.awaitTheStart()
	w.change(w.Next(3, func(d *roster.Draft) { d.Sizes = w.Roster.Sizes }))
	w.run(12*time.Second - w.elapsed)
	w.deliver(item, all[:6]...)
	w.run(19*time.Second - w.elapsed)
	lost := w.Drop(scene.Proposals|scene.Heads, scene.Under(2))
	w.run(2 * time.Second)
	w.kill(all...)
	lost.Lift()
	w.run(18 * time.Second)
	w.restart(all...)
	w.run(8 * time.Second)
	if tally := w.tally(all[7], item, 3); tally.RosterVersion != 2 || tally.Count != 6 {
		t.Errorf("the tally of version 2's first epoch is under version %d, and counts %d of 6", tally.RosterVersion, tally.Count)
	}
}
