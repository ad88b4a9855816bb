package ambush

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// A holder dates its own claims. One with a wrong date would be accepted, and never count with the others.
func TestAClaimIsRefusedWhileTheClockIsWrong(t *testing.T) {
	const holder = 0
	for _, ahead := range []time.Duration{5 * time.Second, 3 * rulestest.Epoch, 24 * time.Hour, -5 * time.Second, -rulestest.Epoch} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			n := start(t)
			n.run(-ahead) // So that a slow clock is not from before the network began.
			item := n.item(evidence.Claim, 0)
			n.deliver(item, span(1, 4)...)

			n.peers[holder].ahead = ahead
			n.during(5*time.Second, func() {
				if dated, err := n.peers[holder].Observe(n.now(holder), item, nil); !errors.Is(err, peer.ErrNoEpoch) {
					t.Fatalf("at %v a claim was dated in epoch %d, with the error %v", n.elapsed, dated, err)
				}
			})

			n.peers[holder].ahead = 0
			n.deliver(item, holder)
			n.await("the listing", 24*time.Second, func() bool { return n.shownCount(item) > 0 })
		})
	}
}

// A relay may not try again. The holder confirms nothing, but dates the claim by how long ago it came, once its clock is set.
func TestAClaimThatComesWhileARunningClockIsWrongCounts(t *testing.T) {
	t.Parallel()
	const holder, early = 0, 2 * time.Second
	for _, tc := range []struct{ ahead, lasting time.Duration }{
		{3 * rulestest.Epoch, 0}, {24 * time.Hour, 5 * time.Second}, {-rulestest.Epoch, 5 * time.Second},
	} {
		t.Run(fmt.Sprint(tc), func(t *testing.T) {
			n := start(t)
			item := n.item(evidence.Claim, 0)
			n.run(2*rulestest.Epoch - early - n.elapsed) // So that a slow clock is not from before the network began.
			n.peers[holder].ahead = tc.ahead
			n.deliver(item, span(1, 4)...)
			if _, err := n.peers[holder].Observe(n.now(holder), item, nil); !errors.Is(err, peer.ErrNoEpoch) {
				t.Fatalf("the claim is answered with %v", err)
			}
			n.run(tc.lasting)
			n.peers[holder].ahead = 0
			n.await("the listing", 24*time.Second, func() bool { return n.shownCount(item) > 0 })
			if r, _ := n.peers[holder].Report(item, 2); r.Epoch != 2 {
				t.Error("there is no report in the epoch of its delivery")
			}
			if r, found := n.peers[holder].Report(item, 3); found && r.Epoch != 2 {
				t.Errorf("there is a report of epoch %d too", r.Epoch)
			}
		})
	}
}

// Heartbeats cannot show so small an error. The claim is dated in the next epoch, in which the others' count too.
func TestAClaimByASlightlyFastClockCountsWithTheOthers(t *testing.T) {
	const holder, early, ahead = 0, 2 * time.Second, 3 * time.Second
	n := start(t)
	item := n.item(evidence.Claim, 0)
	n.run(rulestest.Epoch - early - n.elapsed)
	n.peers[holder].ahead = ahead
	n.deliver(item, span(0, 4)...)
	n.run(time.Second)
	n.peers[holder].ahead = 0
	n.await("the listing", 24*time.Second, func() bool { return n.shownCount(item) > 0 })
}

// By its slow clock, all that the others offer it is of an epoch to come.
func TestAWipedPeerWhoseSlowClockIsPutRightFetchesWhatItIgnored(t *testing.T) {
	for _, c := range []struct{ slow, wrongFor time.Duration }{
		{rulestest.Epoch, time.Second}, {rulestest.Epoch, 4 * time.Second}, {5 * rulestest.Epoch, 4 * time.Second},
	} {
		t.Run(fmt.Sprint(c.slow, c.wrongFor), func(t *testing.T) {
			n := start(t)
			n.run(c.slow)
			item, wiped := n.item(evidence.Stamp, 0), n.Layout.At(0, 1)
			n.deliver(item, span(0, 4)...)
			n.run(10 * time.Second)
			tallied := n.status(wiped).TalliedReports
			if tallied == 0 {
				t.Fatal("the peer has nothing to lose")
			}

			n.bootAhead(wiped, -c.slow)
			n.run(c.wrongFor)
			n.peers[wiped].ahead = 0
			n.run(step)
			n.during(10*time.Second, func() {
				s := n.status(wiped)
				if !s.CatchingUp && s.TalliedReports < tallied {
					t.Fatalf("it says that it has caught up, with %d of %d reports", s.TalliedReports, tallied)
				}
				if !n.stale(wiped) && s.Listed == 0 {
					t.Fatal("it is current, with an empty list")
				}
			})
			if n.stale(wiped) || n.status(wiped).CatchingUp {
				t.Error("it has not caught up")
			}
		})
	}
}

// By its own clock the member has been there since before the network began, and so has missed nothing.
func TestAWipedMemberWithASlowClockIsBehind(t *testing.T) {
	n := start(t)
	item, wiped := n.item(evidence.Stamp, 0), n.Layout.At(0, 1)
	n.deliver(item, span(0, 4)...)
	n.run(10 * time.Second)
	n.bootAhead(wiped, -time.Hour)
	n.Drop(scene.Batches, scene.To(wiped))
	n.during(10*time.Second, func() {
		if !n.status(wiped).CatchingUp {
			t.Fatal("it says that it has caught up, and has been sent no batch")
		}
	})
}
