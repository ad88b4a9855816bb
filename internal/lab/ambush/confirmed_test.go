package ambush

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Three relays have saved an item. Long after that its home and twin lose their disks, but the relays keep theirs.
func TestAReportOutlivesItsWipedKeepersWhileItsHolderHasItsDisk(t *testing.T) {
	w := newTown(t, 42, 10*time.Second, withAnHour, inSevens)
	item := w.claimAt(0)
	keepers := w.firstCommittees(item, 2)
	outside := w.others(5, keepers)
	holders, asker := outside[:4], outside[4]
	w.save(item, holders[:3]...)
	w.runEpochs(8)
	w.kill(keepers...)
	w.wipe(keepers...)
	w.wantWholeOrStale(3, item, holders[:3], asker)
	w.save(item, holders[3])
	w.wantListed(item, asker, 4)
	for _, holder := range holders {
		w.wantHolder(asker, item, w.epoch(), holder)
	}
}

// Every machine loses power, and all are back at once. Only their operators know that no disk is a snapshot. Promise 3 excuses a restart for 10 s.
func TestTalliesAreBackSecondsAfterOperatorsHaveVouchedForAPowerCut(t *testing.T) {
	for _, peers := range []int{7, 34} {
		t.Run(fmt.Sprint(peers, " peers"), func(t *testing.T) {
			w := newTown(t, peers, time.Minute, withAnHour)
			item, all := w.item(evidence.Claim), w.Roster.IDs()
			w.save(item, 1, 2)
			w.runEpochs(1)
			w.kill(all...)
			w.run(20 * time.Second)
			for _, p := range w.peers {
				p.rebooted = true
			}
			w.restart(all...)
			w.run(10 * time.Second)
			if got, s := w.tally(0, item, w.epoch()), w.status(0); got.Majority || got.Count != 2 || s.CatchingUp || !s.Rebooted {
				t.Errorf("the tally has %d holders (a majority: %v); catching up: %v; it names the reboot: %v", got.Count, got.Majority, s.CatchingUp, s.Rebooted)
			}
			w.trustDisksOnce()
			w.run(10 * time.Second)
			if got := w.tally(0, item, w.epoch()); !got.Majority || got.Count != 2 || w.status(0).CatchingUp {
				t.Errorf("10 s after they have said so the members sign %v (a majority: %v)", townCounts(got, nil), got.Majority)
			}
		})
	}
}

// Each of these has, among few peers, a size that only large networks have by default.
// A copy comes every eight epochs, and a reseed after each.
func TestASlowCampaignIsListedInANetworkOfAnyShape(t *testing.T) {
	for name, shape := range map[string]func(*roster.Sizes){
		"two hops":       func(s *roster.Sizes) { s.Hops = 2 },
		"a small sample": func(s *roster.Sizes) { s.Sample = 30 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 45, 10*time.Second, withAnHour, shape, func(s *roster.Sizes) { s.CommitteeSize = 5 })
			item, latest := w.item(evidence.Claim), w.Network
			for holder := range roster.ID(3) {
				w.save(item, holder)
				w.kill(holder)
				latest = latest.Next(w.epoch()+3, func(d *roster.Draft) { d.Sizes = w.Roster.Sizes })
				w.giveVersion(latest, w.running()...)
				w.runEpochs(8)
			}
			w.save(item, 3)
			if w.wantListed(item, 4, 4); !t.Failed() {
				w.needTally(4, item, 4)
			}
		})
	}
}

// floodWithSharedClaims has the liars claim the same new items, so many a second, for two epochs. A campaign of quiet relays comes halfway.
// It returns how many signatures an honest peer checked.
func floodWithSharedClaims(t *testing.T, perSecond int) (checks int) {
	w := newArena(t, 12, 12*time.Second, withAnHour, func(s *roster.Sizes) { s.PlannedMail, s.PlannedListings = 1, 4 })
	w.acts = func() {
		if w.elapsed%time.Second != 0 {
			return
		}
		fakes := w.newClaims(perSecond)
		for _, liar := range w.liars {
			for _, fake := range fakes {
				_, _ = w.peers[liar].Observe(w.now(liar), fake, nil) // Its own node may refuse.
			}
		}
	}
	w.runEpochs(1)
	item := w.item(evidence.Claim)
	w.deliver(item, w.honest[:w.Roster.Sizes.Need]...)
	began := w.elapsed
	if !w.within(w.lease()+5*time.Second, func() bool { return w.flagged(item, w.honest...) }) {
		t.Errorf("under %d fakes a second, a campaign of quiet relays is late: %v", perSecond, w.verdicts(item, w.honest...))
	}
	w.run(began + w.Genesis.Epoch - w.elapsed)
	for _, id := range w.honest {
		checks += w.peers[id].signatures.checked
	}
	return checks / len(w.honest)
}

// Both floods are far beyond what the roster plans for.
func TestALargerFloodOfSharedClaimsCostsLittleMore(t *testing.T) {
	t.Parallel()
	small, large := floodWithSharedClaims(t, 50), floodWithSharedClaims(t, 500)
	if large > 2*small {
		t.Errorf("an honest peer checks %d signatures under one flood, and %d under ten times that", small, large)
	}
}
