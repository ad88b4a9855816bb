package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// A node that has just started "already takes mail" (docs/api.md), and the milter does not try again. So the holder must take the claim, and it must count.
func TestAClaimTakenAtAStartWithAWrongClockCounts(t *testing.T) {
	const holder = 0
	for name, ahead := range map[string]time.Duration{"fast": 3 * rulestest.Epoch, "slow": -3 * rulestest.Epoch} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			n.run(-ahead) // So that a slow clock is not from before the network began.
			item := n.item(evidence.Claim, 0)
			n.deliver(item, span(1, 4)...)

			n.bootAhead(holder, ahead)
			dated, err := n.peers[holder].Observe(n.now(holder), item, nil)
			if err != nil {
				t.Fatalf("the holder refused the claim: %v", err)
			}
			n.run(2 * time.Second)
			n.peers[holder].ahead = 0
			n.run(2 * time.Second)
			t.Logf("in epoch %d the holder dated its claim in epoch %d", n.Genesis.EpochAt(n.wall()), dated)
			n.await("the listing", 2*rulestest.Epoch, func() bool { return n.shownCount(item) > 0 })
		})
	}
}

// It does not matter by how little the clock was wrong, or that the epoch that it named has begun when it is put right.
// Nor may the claim count in that epoch too, even after a restart.
func TestAClaimTakenAtAStartCountsInItsOwnEpochAlone(t *testing.T) {
	const holder, early, length = 0, 2 * time.Second, 20 * time.Second
	for _, tc := range []struct{ ahead, lasting time.Duration }{
		{5 * time.Second, time.Second}, {5 * time.Second, 5 * time.Second}, {2 * length, 5 * time.Second}, {24 * time.Hour, 5 * time.Second}, {-length, 5 * time.Second},
	} {
		t.Run(fmt.Sprint(tc), func(t *testing.T) {
			w := newTown(t, 34, length)
			item := w.claimAt(0)
			w.run(2*length - early - w.elapsed)
			w.peers[holder].ahead = tc.ahead
			w.restart(holder)
			w.deliver(item, holder)
			w.run(tc.lasting)
			w.peers[holder].ahead = 0
			w.run(2 * time.Second)
			for range 2 {
				if r, _ := w.peers[holder].Report(item, 2); r.Epoch != 2 {
					t.Fatalf("the claim came in epoch 2, and is dated in epoch %d", r.Epoch)
				}
				w.restart(holder)
				w.run(length)
			}
			w.wantHolder(1, item, 3, holder)
			if holders := townHolders(w.tally(1, item, 4)); len(holders) > 0 {
				t.Errorf("the holders of epoch 4 are %v", holders)
			}
		})
	}
}

// The holder crashes before it has compared its clock. One of its two starts has a wrong one.
func TestAnUndatedClaimOutlivesACrash(t *testing.T) {
	const holder = 0
	for _, ahead := range [][2]time.Duration{{0, 0}, {time.Hour, 0}, {0, time.Hour}} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			w := newTown(t, 34, 20*time.Second)
			item := w.claimAt(0)
			w.peers[holder].ahead = ahead[0]
			w.restart(holder)
			w.deliver(item, holder)
			w.peers[holder].log.Sync()
			w.peers[holder].ahead = ahead[1]
			w.restart(holder)
			w.run(2 * time.Second)
			w.peers[holder].ahead = 0
			w.save(item, 1, 2, 3)
			w.wantListed(item, 4, 4)
		})
	}
}

// Since its start the holder has heard too few neighbours to compare its clock with.
func TestAClaimCountsThoughTheClockIsNeverCompared(t *testing.T) {
	w := newTown(t, 34, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	holders := w.others(5, home)
	w.parted = func(a, b roster.ID) bool { return a == holders[0] && !slices.Contains(home[:8], b) }
	w.restart(holders[0])
	w.deliver(item, holders[:4]...)
	w.wantListed(item, holders[4], 4)
}

// The same with a wrong clock, which is put right after the holder has stopped waiting for more neighbours.
func TestAClaimCountsThoughAWrongClockIsNeverCompared(t *testing.T) {
	for name, tc := range map[string]struct{ epochsAhead, takenAfter time.Duration }{
		"slow": {-3, 0}, "fast": {3, 0}, "slow, and taken after the wait": {-3, 7 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 34, 20*time.Second)
			item, home := w.claimAt(0), w.Layout.Members(0)
			holders := w.others(5, home)
			w.run(3 * w.Genesis.Epoch)
			w.parted = func(a, b roster.ID) bool { return a == holders[0] && !slices.Contains(home[:8], b) }
			w.peers[holders[0]].ahead = tc.epochsAhead * w.Genesis.Epoch
			w.restart(holders[0])
			w.run(tc.takenAfter)
			w.deliver(item, holders[:4]...)
			w.run(8 * time.Second)
			w.peers[holders[0]].ahead = 0
			w.wantListed(item, holders[4], 4)
		})
	}
}

// Two members are cut off together, so the holder signs by its own clock.
func TestAClaimCountsThoughAFastClockIsSetOnlyEpochsLater(t *testing.T) {
	const holder = 0
	w := newTown(t, 7, 10*time.Second, withAnHour)
	item := w.claimAt(0)
	w.save(item, 2, 3, 4)
	w.parted, w.peers[holder].ahead = func(a, b roster.ID) bool { return a < 2 != (b < 2) }, 365*24*time.Hour
	w.restart(holder)
	w.relink()
	w.run(7 * time.Second)
	w.deliver(item, holder)
	w.run(6 * w.Genesis.Epoch)
	w.parted, w.peers[holder].ahead = nil, 0
	w.relink()
	w.run(w.Genesis.Epoch)
	w.wantListed(item, 5, 4)
}

// The holder's log shows that its clock was slow when the claim came, and about when that was.
func TestAClaimTakenUnderASlowClockOutlivesCrashes(t *testing.T) {
	crashUnderASlowClock(t, (*world).restart)
}

// With an empty disk only the machine's uptime does.
func TestAClaimTakenUnderASlowClockOnAnEmptyDiskOutlivesCrashes(t *testing.T) {
	crashUnderASlowClock(t, (*world).wipe)
}

func crashUnderASlowClock(t *testing.T, start func(*world, ...roster.ID)) {
	const holder, slow = 0, 6 * 20 * time.Second
	w := newTown(t, 7, 20*time.Second)
	item := w.claimAt(0)
	w.run(slow)
	w.peers[holder].ahead = -slow
	start(w, holder)
	w.deliver(item, holder)
	w.peers[holder].log.Sync()
	w.peers[holder].ahead = 0
	w.restart(holder)
	w.restart(holder)
	others := span(1, roster.ID(w.Roster.Sizes.Need))
	w.deliver(item, others...)
	w.wantListed(item, 6, 1+len(others))
}

// After a reboot nothing does, so the relay must be told to send it again.
func TestAClaimThatIsConfirmedUnderASlowClockOutlivesReboots(t *testing.T) {
	const holder, slow = 0, 6 * 20 * time.Second
	w := newTown(t, 7, 20*time.Second)
	item, p, confirmed := w.claimAt(0), w.peers[holder], false
	offer := func() bool {
		if !confirmed {
			w.deliver(item, holder)
			p.log.Sync()
			confirmed = p.SureOfClock(w.now(holder))
		}
		return confirmed
	}
	w.run(slow)
	p.ahead, p.rebooted = -slow, true
	w.wipe(holder)
	offer()
	p.ahead = 0
	w.restart(holder)
	w.await("the holder to confirm the claim", 2*time.Second, offer)
	w.restart(holder)
	others := span(1, roster.ID(w.Roster.Sizes.Need))
	w.deliver(item, others...)
	w.wantListed(item, 6, 1+len(others))
}

func TestAPeerStaysSureOfItsClockThroughRestartsInACutUnlessThatIsSet(t *testing.T) {
	const holder = 0
	w := newTown(t, 7, 20*time.Second)
	w.parted = func(a, _ roster.ID) bool { return a == holder }
	for _, ahead := range []time.Duration{0, 0, 5 * time.Second} {
		w.run(8 * w.Genesis.Epoch)
		w.peers[holder].ahead = ahead
		if w.restart(holder); w.peers[holder].SureOfClock(w.now(holder)) != (ahead == 0) {
			t.Fatalf("in epoch %d it misjudges a clock that is %v fast", w.epoch(), ahead)
		}
	}
}

// The clock was right. A claim whose epochs have passed must not count in later ones.
func TestAnUndatedClaimExpiresWhileItsHolderIsDown(t *testing.T) {
	const holder = 0
	w := newTown(t, 7, 20*time.Second)
	item := w.claimAt(0)
	w.restart(holder)
	w.deliver(item, holder)
	w.peers[holder].log.Sync()
	w.kill(holder)
	w.run(6 * w.Genesis.Epoch)
	w.restart(holder)
	w.run(5 * time.Second)
	if r, found := w.peers[holder].Report(item, w.epoch()); found {
		t.Errorf("the claim came in epoch 1, and is %s in epoch %d", r.State, r.Epoch)
	}
}

// A node that has been cut off since its start has taken the claim, and must not deny that.
func TestAnUndatedClaimIsPending(t *testing.T) {
	const holder = 0
	w := newTown(t, 7, 20*time.Second)
	item := w.claimAt(0)
	w.parted = func(a, _ roster.ID) bool { return a == holder }
	w.restart(holder)
	w.deliver(item, holder)
	for range 2 {
		w.run(5 * time.Second)
		if r, _ := w.peers[holder].Report(item, 1); r.State != peer.Pending || len(r.Committee) == 0 || w.status(holder).PendingReports != 1 {
			t.Errorf("its report is %q, and its status has %d pending", r.State, w.status(holder).PendingReports)
		}
		w.restart(holder)
	}
}

// The claim can no longer be sent when the cut heals, but its epochs are still answered for.
func TestAClaimTakenAtAStartInACutLeavesAReport(t *testing.T) {
	const holder, backlog = 0, 600
	a := newArena(t, 9, 10*time.Second)
	a.parted = func(x, y roster.ID) bool { return x == holder || y == holder }
	a.snapshot(holder)()
	a.run(time.Second)
	taken := a.epoch()
	var items []evidence.Item
	for range backlog {
		items = append(items, a.item(evidence.Claim))
		a.deliver(items[len(items)-1], holder)
	}
	a.run(rules.Retain * a.Genesis.Epoch)
	a.parted = nil
	a.relink()
	for range 100 {
		if a.tick(); a.peers[holder].Standing().Epoch > taken+rules.Retain {
			t.Fatal("the epoch is no longer kept")
		}
		for _, item := range items {
			if r, found := a.peers[holder].Report(item, taken); !found || r.Epoch != taken {
				t.Fatalf("of a claim that it took in epoch %d, the holder has a report: %v, of epoch %d", taken, found, r.Epoch)
			}
		}
	}
	if r, _ := a.peers[holder].Report(items[backlog-1], taken); r.Evidence == nil || a.countStale(holder) > 0 {
		t.Errorf("in the end the holder is stale, or has no evidence: %+v", r)
	}
}

// Behind it are two epochs of claims that can no longer be sent, which would take longer to sign than it has left.
func TestClaimsThatCanStillCountAreSignedFirst(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		signLiveClaimsFirst(t, restarts)
	}
}

func signLiveClaimsFirst(t *testing.T, restarts bool) {
	const holder, perTick = 0, 50
	a := newArena(t, 9, 10*time.Second)
	a.parted = func(x, y roster.ID) bool { return x == holder || y == holder }
	a.snapshot(holder)()
	for a.epoch() < 4 {
		for range perTick {
			a.deliver(a.item(evidence.Claim), holder)
		}
		a.tick()
	}
	a.run(a.Genesis.Epoch / 2)
	item := a.item(evidence.Claim)
	a.deliver(item, a.Roster.IDs()[:a.Roster.Sizes.Need]...)
	if a.run(2*a.Genesis.Epoch + time.Second); restarts {
		a.snapshot(holder)()
	}
	a.parted = nil
	if a.relink(); !a.within(2*a.Genesis.Epoch, func() bool { return a.flagged(item, a.Roster.IDs()...) }) {
		t.Errorf("they say %v", a.verdicts(item, a.Roster.IDs()...))
	}
}

// A node restarts twice in a long cut, so that its oldest claim is from the log. The others take it some ticks to sign once it is back.
func TestClaimsThatHaveExpiredUnsignedAreKeptAndCountInNoLaterEpoch(t *testing.T) {
	const holder, backlog = 0, 6000
	a := newArena(t, 9, 10*time.Second)
	a.parted = func(x, y roster.ID) bool { return x == holder || y == holder }
	a.snapshot(holder)()
	a.deliver(a.item(evidence.Claim), holder)
	a.run(time.Second)
	a.snapshot(holder)()
	take := func() (items []evidence.Item) {
		for len(items) < backlog {
			items = append(items, a.item(evidence.Claim))
			a.deliver(items[len(items)-1], holder)
		}
		return items
	}
	take()
	a.run(8 * a.Genesis.Epoch)
	if pending := a.peers[holder].Status(a.now(holder)).PendingReports; pending != 1+backlog {
		t.Errorf("after eight epochs it holds %d claims", pending)
	}
	last, taken := take()[backlog-1], a.epoch()
	a.run(rules.Retain * a.Genesis.Epoch)
	a.parted = nil
	a.relink()
	unsigned := false
	for range 100 {
		if a.tick(); a.countStale(holder) > 0 {
			continue
		}
		r, _ := a.peers[holder].Report(last, taken)
		if unsigned = unsigned || r.Evidence == nil; r.Epoch != taken {
			t.Fatalf("of a claim that it took in epoch %d, the holder has a report of epoch %d", taken, r.Epoch)
		}
		if r, found := a.peers[holder].Report(last, a.epoch()); found {
			t.Fatalf("of a claim that it took in epoch %d, the holder has a report of epoch %d", taken, r.Epoch)
		}
	}
	if !unsigned {
		t.Error("setting up: the holder was never current before it had signed the claim")
	}
}
