package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A third of the relays are cut off with their copies of a campaign. To the rest they look like liars who are silent, and answers are owed despite those.
func TestNoCountIsShownAsSureWhileItsHoldersAreCutOff(t *testing.T) {
	if knownbug.Open(t, "L131", `the count is 4, and not stale`) {
		return
	}
	w := newTown(t, 12, 10*time.Second)
	item := w.item(evidence.Stamp)
	w.parted = func(a, b roster.ID) bool { return a < 4 && b >= 4 }
	w.relink()
	w.deliver(item, span(0, 8)...)
	w.run(2*w.Genesis.Epoch + time.Second)
	if e, _ := w.peers[11].List().Lookup(item); e.Count < 6 && !w.stale(11) {
		t.Errorf("two epochs after eight relays had it, the count is %d, and not stale", e.Count)
	}
}

// The machines are full, and a campaign's recount gets no votes. No juror waits for a recount, and pulses go on.
func TestNoCountIsShownAsSurePastItsDeadline(t *testing.T) {
	a := newArena(t, 12, 20*time.Second)
	for _, p := range a.peers {
		p.tickEvery = 250 * time.Millisecond
	}
	item, up := a.item(evidence.Stamp), a.honest[:len(a.peers)/2]
	a.kill(a.honest[len(up):]...)
	a.deliver(item, up[:4]...)
	a.run(20 * time.Second)
	a.Tap(a.voteForAllBut(item))
	a.deliver(item, up...)
	if a.run(2*a.Genesis.Epoch - 2*time.Second); !a.flagged(item, up...) {
		t.Errorf("before the deadline the peers say %v", a.verdicts(item, up...))
	}
	a.run(3 * time.Second)
	a.during(6*a.Genesis.Epoch, func() {
		if a.countStale(up...) < len(up) {
			t.Fatalf("%v after the start the count is %d, and the peers say %v", a.elapsed, a.count(item), a.verdicts(item, up...))
		}
	})
	a.LiftAll()
	a.await("the count", 2*a.Genesis.Epoch, func() bool { return a.flagged(item, up...) && a.shownCount(item) == len(up) })
}

// A full machine is cut off while it waits for a listing, which comes and lapses meanwhile.
func TestAListingThatAPeerMissedDoesNotPutItBehind(t *testing.T) {
	w := newTown(t, 7, 10*time.Second)
	w.peers[0].tickEvery = 250 * time.Millisecond
	item, stall := w.item(evidence.Stamp), w.Drop(scene.Votes)
	w.deliver(item, 1, 2, 3, 4)
	w.run(3 * time.Second)
	w.parted = func(a, _ roster.ID) bool { return a == 0 }
	w.relink()
	stall.Lift()
	w.run(9 * w.Genesis.Epoch)
	w.parted = nil
	w.relink()
	w.await("it to be current", 10*time.Second, func() bool { return !w.stale(0) })
	if w.within(3*w.Genesis.Epoch, func() bool { return w.stale(0) }) {
		t.Errorf("it is stale again: %s", w.peers[0].Standing().Stale(w.now(0)))
	}
}

// Two of seven come back from a cut with much mail, and two others then go down.
func TestTheArrearsOfTwoRelaysMakeNobodyElseStale(t *testing.T) {
	w := newTown(t, 7, 5*time.Second)
	w.parted = func(a, b roster.ID) bool { return a < 2 && b >= 2 }
	w.relink()
	w.during(45*time.Second, func() {
		for range 100 {
			w.deliver(w.item(evidence.Stamp), 0, 1)
		}
	})
	w.run(5 * w.Genesis.Epoch)
	w.parted = nil
	w.relink()
	w.run(5 * time.Second)
	if w.kill(2, 3); w.within(20*time.Second, func() bool { return w.stale(6) }) {
		t.Error("a peer that had no fault is stale")
	}
}

// Every relay is cut off from every other, and takes much mail. The last is a campaign.
func TestNobodyDeniesWhatWaitsInTheArrearsOfAGeneralOutage(t *testing.T) {
	w := newTown(t, 5, 5*time.Second)
	item, all := w.item(evidence.Stamp), w.Roster.IDs()
	w.parted = func(a, b roster.ID) bool { return a != b }
	w.relink()
	w.during(20*time.Second, func() {
		for i := range 500 {
			w.deliver(w.item(evidence.Stamp), all[i%len(all)])
		}
	})
	w.deliver(item, all...)
	w.run(7 * w.Genesis.Epoch)
	w.parted = nil
	w.relink()
	w.await("the listing", 3*time.Minute, func() bool {
		if w.countStale(all...) < len(all) && w.status(0).HeldBack > 5000 {
			t.Fatalf("%v after the start the peers say %v", w.elapsed, w.verdicts(item, all...))
		}
		return w.flagged(item, all...)
	})
}
