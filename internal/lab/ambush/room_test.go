package ambush

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func (w *world) newClaims(count int) []evidence.Item {
	return lo.Times(count, func(int) evidence.Item { return w.item(evidence.Claim) })
}

// offerBatch gives a relay so many new claims.
func (w *world) offerBatch(relay roster.ID, claims int) error {
	return w.post(relay, w.newClaims(claims))
}

// post gives a relay a batch, as the API would.
func (w *world) post(relay roster.ID, batch []evidence.Item) error {
	err := w.peers[relay].Screen(w.now(relay), batch, 0)
	for _, item := range peer.Spared(err, batch) {
		w.deliver(item, relay)
	}
	if err == nil {
		w.tick()
	}
	return err
}

// The burst is within a node's fixed rate. But even the top pace would take over two epochs to send it.
func TestARelayRefusesWhatItCouldNotSendInTime(t *testing.T) {
	const relay, batches, each = 0, 10, 1000
	w, taken := newTown(t, 5, 2*time.Second), uint64(0)
	for range batches {
		if err := w.offerBatch(relay, each); err == nil {
			taken += each
		} else if !errors.Is(err, peer.ErrOverloaded) || !strings.Contains(err.Error(), client.Full) {
			t.Fatal(err)
		}
	}
	if s := w.status(relay); taken < 4*each || taken > 8*each || !s.Refusing || s.Counters["observations_taken"] != taken {
		t.Fatalf("it confirmed %d, and took %d; it says that it refuses: %v", taken, s.Counters["observations_taken"], s.Refusing)
	}
	w.await("the end of the refusals", time.Minute, func() bool { s := w.status(relay); return !s.Refusing && s.PendingReports == 0 })
	if saved, err := w.status(relay).Counters["reports_saved"], w.offerBatch(relay, each); saved < taken || err != nil {
		t.Errorf("it saved %d of %d, and then gave %v", saved, taken, err)
	}
}

func TestARelayThatIsCutOffTakesAllThatItCanKeep(t *testing.T) {
	w := newTown(t, 5, 2*time.Second)
	w.setApart(0)
	w.run(10 * time.Second)
	for range 10 {
		if err := w.offerBatch(0, 1000); err != nil {
			t.Fatal(err)
		}
	}
}

// Full machines come out of a general outage with arrears. They are stale until those are counted, so new mail must not take the pace from them.
func TestFullMachinesSendWhatTheyHaveConfirmedBeforeTheyTakeMore(t *testing.T) {
	w := newTown(t, 5, 5*time.Second)
	for _, p := range w.peers {
		p.tickEvery = 250 * time.Millisecond
	}
	w.parted = func(a, b roster.ID) bool { return a != b }
	w.relink()
	w.pileUp(w.Roster.IDs()...)
	w.run(5 * w.Genesis.Epoch)
	w.parted = nil
	w.relink()
	w.await("the first receipts", time.Minute, func() bool { return w.status(0).Counters["reports_saved"] > 0 })
	if s := w.status(0); w.offerBatch(0, 1) == nil {
		t.Errorf("it took new mail, with %d held back and a pace of %v", s.HeldBack, s.Pace)
	}
	for _, p := range w.peers {
		p.tickEvery = 0
	}
	w.await("it to take mail again", 3*time.Minute, func() bool { return !w.stale(0) && w.offerBatch(0, 1) == nil })
}

// The machines are full, and a campaign's last reports take six seconds to reach its committee. Its recount then gets no votes.
func TestTheDeadlineOfACountRunsWhileItsReportsAreOnTheirWay(t *testing.T) {
	const way = 6 * time.Second
	a := newArena(t, 12, 20*time.Second)
	for _, p := range a.peers {
		p.tickEvery = 250 * time.Millisecond
	}
	item, up := a.item(evidence.Stamp), a.honest[:len(a.peers)/2]
	a.kill(a.honest[len(up):]...)
	a.deliver(item, up[:4]...)
	a.run(20 * time.Second)
	a.Tap(a.voteForAllBut(item))
	a.Delay(way, scene.Reports|scene.Shares|scene.Batches|scene.Cursors|scene.Levels)
	a.deliver(item, up...)
	if a.run(2*a.Genesis.Epoch - 250*time.Millisecond); a.countStale(up...) < len(up) {
		t.Errorf("a tick before the deadline the count is %d, and the peers say %v", a.count(item), a.verdicts(item, up...))
	}
}

// There is no window. Full machines lose one holder's reports for eight epochs, while the other three are saved at once.
func TestFullMachinesKeepReportsForThoseThatComeVeryLate(t *testing.T) {
	w := newTown(t, 7, 10*time.Second)
	for _, p := range w.peers {
		p.tickEvery = 250 * time.Millisecond
	}
	item := w.item(evidence.Stamp)
	lost := w.loseReportsOf(0)
	deaf := w.Drop(scene.To(0), scene.Naming(item))
	w.deliver(item, 0, 1, 2, 3)
	if w.within(8*w.Genesis.Epoch, func() bool { return w.flagged(item, 6) }) {
		t.Fatal("it was listed without its fourth report")
	}
	lost.Lift()
	deaf.Lift()
	w.await("the listing", 6*w.Genesis.Epoch, func() bool { return w.flagged(item, 6) })
}

// The same on calm machines, whose members only miss a neighbour.
func TestAReportThatIsEightEpochsLateMeetsThoseThatWereInTime(t *testing.T) { cutLastHolderOff(t, 8) }

func TestAReportThatIsThirtyEpochsLateMeetsThoseThatWereInTime(t *testing.T) { cutLastHolderOff(t, 30) }

func cutLastHolderOff(t *testing.T, epochs time.Duration) {
	w := newTown(t, 7, 10*time.Second)
	item := w.item(evidence.Stamp)
	w.setApart(0)
	w.deliver(item, 0, 1, 2, 3)
	w.run(epochs * w.Genesis.Epoch)
	w.setApart()
	w.await("the listing", 6*w.Genesis.Epoch, func() bool { return w.flagged(item, 6) })
}

// Nodes are backed up for a while. Their client offers each batch once, so the numbers of what is refused never come again.
func TestMailThatIsNeverSentAgainShutsNoOtherOut(t *testing.T) {
	const relay, each, every = 0, 200, 250 * time.Millisecond
	w := newTown(t, 5, 10*time.Second)
	offerFor := func(span time.Duration) (refused int) {
		for range span / every {
			if w.offerBatch(relay, each) != nil {
				refused++
			}
			w.run(every)
		}
		return refused
	}
	for _, p := range w.peers {
		p.tickEvery = every
	}
	noVotes := w.Drop(scene.Votes)
	for range 100 {
		w.deliver(w.item(evidence.Stamp), w.Roster.IDs()...)
	}
	w.run(w.Genesis.Epoch * 3 / 2)
	if offerFor(4*w.Genesis.Epoch) == 0 {
		t.Fatal("it was never backed up")
	}
	noVotes.Lift()
	for _, p := range w.peers {
		p.tickEvery = 0
	}
	offerFor(4 * w.Genesis.Epoch)
	if refused := offerFor(w.Genesis.Epoch); refused > 0 {
		t.Errorf("four epochs on, it refused %d batches within its quota, with %d reports pending", refused, w.status(relay).PendingReports)
	}
}
