package ambush

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func (w *world) wantNoEntryAfter(epoch uint64, item evidence.Item, at roster.ID) {
	w.during(6*w.Genesis.Epoch, func() {
		if e, _ := w.peers[at].List().Certified(item); e.CountedIn > epoch {
			w.Fatalf("it is listed again, as %+v", e)
		}
	})
}

// Eight of twelve come back with disks that have an item's reports, and not its listing. The rest follow in that listing's last epoch.
func TestOldDisksRepeatNoListingThatTheRestStillShow(t *testing.T) {
	w := newTown(t, 12, 20*time.Second)
	item, all := w.item(evidence.Stamp), w.Roster.IDs()
	w.save(item, 0, 1)
	w.runInto(2, time.Second)
	stall := w.Drop(scene.Votes)
	w.save(item, 2, 3)
	w.run(time.Second)
	var restores []func()
	for _, id := range all[:8] {
		restores = append(restores, w.snapshot(id))
	}
	stall.Lift()
	w.wantListed(item, 11, 4)
	w.runInto(4, 15*time.Second)
	w.kill(all...)
	w.runInto(5, 0)
	for _, restore := range restores {
		restore()
	}
	w.runInto(5, 12*time.Second)
	w.restart(all[8:]...)
	w.wantNoEntryAfter(3, item, 11)
}

// A holder that never got its receipt renews its report, once the listing has lapsed. A member then loses its disk, and fetches that renewal.
func TestALostDiskRepeatsNoListingForARenewal(t *testing.T) {
	for _, epoch := range []uint64{10, 11} { // in which the renewal's is open, and closed
		t.Run(fmt.Sprint(epoch), func(t *testing.T) { wipeAfterARenewal(t, epoch) })
	}
}

func wipeAfterARenewal(t *testing.T, epoch uint64) {
	w := newTown(t, 7, 10*time.Second, withAnHour)
	w.runInto(2, time.Second)
	item, lost := w.item(evidence.Stamp), w.Drop(scene.Receipts|scene.Signatures, scene.To(0))
	w.deliver(item, 0, 1, 2, 3)
	w.await("the listing", 2*w.Genesis.Epoch, func() bool { return w.flagged(item, 0) })
	w.kill(0)
	lost.Lift()
	w.runInto(8, time.Second)
	w.restart(0)
	w.runInto(epoch, time.Second)
	w.wipe(5)
	w.wantNoEntryAfter(3, item, 6)
}

// The holder's report has reached its committee. It goes down with no receipt, and misses the whole listing.
func TestAMemberThatMissedAListingDoesNotRepeatItForARenewal(t *testing.T) {
	w := newTown(t, 7, 10*time.Second, withAnHour)
	w.runInto(2, time.Second)
	item, lost := w.item(evidence.Stamp), w.Drop(scene.Receipts|scene.Signatures|scene.Updates|scene.Votes, scene.To(0))
	w.deliver(item, 0, 1, 2, 3)
	w.wantListed(item, 6, 4)
	w.kill(0)
	lost.Lift()
	w.runInto(8, time.Second)
	w.restart(0)
	w.wantNoEntryAfter(3, item, 6)
}
