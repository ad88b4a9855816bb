package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Among 1,000 relays, two days hold over 100,000 campaigns, and liars have the stamps of them all. Their holders are honest and quiet.
// A jury's work does not depend on the network's size, so twelve peers stand for those here.
func TestLiarsCannotSwampAJuryWithTheWindowsOldCampaigns(t *testing.T) {
	t.Parallel()
	const campaigns, each = 60_000, 200
	a := newArena(t, 12, time.Minute, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	a.run(3 * time.Minute)
	item, proved, staleFor := a.item(evidence.Stamp), 0, time.Duration(0)
	a.during(campaigns/each*step, func() {
		for range each {
			proof := rules.Proof{Item: a.item(evidence.Stamp), CountedIn: a.epoch()}
			for i := range a.Roster.Sizes.Need {
				proof.Reports = append(proof.Reports, a.Report(proof.Item, a.honest[(proved+i)%len(a.honest)], 1))
			}
			slices.SortFunc(proof.Reports, func(x, y evidence.Report) int { return int(x.Holder) - int(y.Holder) })
			proved++
			a.say(a.liars[proved%len(a.liars)], a.Message(proof, a.epoch()), a.honest...)
		}
		if proved == campaigns/2 {
			a.deliver(item, a.honest[:4]...)
		}
		if 2*a.countStale(a.honest...) > len(a.honest) {
			staleFor += step
		}
	})
	if listed := a.peers[a.honest[0]].List().Entries(); staleFor > 0 || listed > 1 || !a.flagged(item, a.honest...) {
		t.Errorf("%d items are listed, most peers were stale for %v, and 15 s after its delivery a campaign is %v", listed, staleFor, a.verdicts(item, a.honest...))
	}
}

// As in TestLiarsCannotLendARealItemTheirLoudness, but four liars never flood, and claimed the item some epochs before. So they are
// the quietest, and jurors choose them. A proof needs a fresh report too, whose holder pays for all, and the flooders' have the lowest tickets.
func TestLiarsCannotHaveJurorsChooseOnlyOldReports(t *testing.T) {
	t.Parallel()
	const epoch = 30 * time.Second
	a := newArena(t, 64, epoch, func(s *roster.Sizes) { s.PlannedListings, s.Window.Seconds = 4, 3600 })
	item, sleepers := a.item(evidence.Claim), a.liars[1:5]
	for _, id := range sleepers {
		for choice := range rules.Keepers {
			lying, honest := a.split(a.Assign(item).Committee(choice))
			a.say(lying[0], carrying(scene.Shares, a.Period(a.epoch()), a.claim(item, id)), honest...)
		}
	}
	a.run(5 * epoch)
	if a.certifiedAt(item, a.honest...) > 0 {
		t.Fatal("setting up: the first listing has not lapsed")
	}
	a.liars = slices.Concat(a.liars[:1], a.liars[5:])
	flood := a.flooding(a.Roster.Sizes.Need, 0)
	a.within(epoch+5*time.Second, func() bool { flood(); return false })
	a.shareClaims(item)
	a.deliver(item, a.honest[20:28]...)
	if !a.within(epoch*2/3, func() bool { flood(); return a.flagged(item, a.honest...) }) {
		t.Errorf("20 s after 8 quiet honest peers had the item, the honest peers say %v", a.verdicts(item, a.honest...))
	}
}

// Liars see every report as members, and add three claims of their own to each. Among 1,000 peers that is 56 times the planned listings, as it is here.
func TestLiarsCannotListAllMailAtItsHoldersExpense(t *testing.T) {
	t.Parallel()
	const epoch = 30 * time.Second
	listed := func(age uint64) int {
		a := newArena(t, 34, epoch, func(s *roster.Sizes) { s.PlannedListings, s.Window.Seconds = 4, 3600 })
		a.run(2 * epoch)
		a.during(2*epoch, func() {
			for _, relay := range a.honest {
				proof := rules.Proof{Item: a.item(evidence.Claim), CountedIn: a.epoch()}
				proof.Reports = []evidence.Report{a.ReportAt(proof.Item, relay, a.wall())}
				for i := range 3 {
					proof.Reports = append(proof.Reports, a.Report(proof.Item, a.liars[(a.items+i)%len(a.liars)], a.epoch()-age))
				}
				slices.SortFunc(proof.Reports, func(x, y evidence.Report) int { return int(x.Holder) - int(y.Holder) })
				a.say(a.liars[a.items%len(a.liars)], a.Message(proof, a.epoch()), a.honest...)
			}
		})
		return a.peers[a.honest[0]].List().Entries()
	}
	if fresh, backdated := listed(0), listed(2); backdated > 2*fresh {
		t.Errorf("liars list %d items with fresh claims, and %d with backdated ones", fresh, backdated)
	}
}

// The mirror of that: the window holds any number of items that three honest relays had, and a liar adds a fresh claim to each.
func TestLiarsCannotListOldMailAtItsHoldersExpense(t *testing.T) {
	t.Parallel()
	const epoch, planned = 30 * time.Second, 4
	a := newArena(t, 34, epoch, func(s *roster.Sizes) { s.PlannedListings, s.Window.Seconds = planned, 3600 })
	a.run(3 * epoch)
	flood := func() {
		for range a.honest {
			proof := rules.Proof{Item: a.item(evidence.Claim), CountedIn: a.epoch()}
			liar := a.liars[a.items%len(a.liars)]
			proof.Reports = []evidence.Report{a.ReportAt(proof.Item, liar, a.wall())}
			for i := range 3 {
				proof.Reports = append(proof.Reports, a.Report(proof.Item, a.honest[(a.items+i)%len(a.honest)], 1))
			}
			slices.SortFunc(proof.Reports, func(x, y evidence.Report) int { return int(x.Holder) - int(y.Holder) })
			a.say(liar, a.Message(proof, a.epoch()), a.honest...)
		}
	}
	a.during(2*epoch, flood)
	if listed := a.peers[a.honest[0]].List().Entries(); listed == 0 || listed > a.items/5 {
		t.Errorf("liars list %d of %d items", listed, a.items)
	}
	item := a.item(evidence.Claim)
	a.deliver(item, a.honest[:4]...)
	if !a.within(5*time.Second, func() bool { flood(); return a.certified(item, a.honest...) }) {
		t.Errorf("5 s after its delivery a campaign is %v", a.verdicts(item, a.honest...))
	}
	a.await("it to be shown", a.lease(), func() bool { flood(); return a.flagged(item, a.honest...) })
}

// The reports are saved, but no jury works again until they are old.
func TestMailThatWasSavedEarlyInALongOutageIsListed(t *testing.T) {
	w := newTown(t, 7, 20*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	item, outage := w.item(evidence.Stamp), w.Drop(scene.Votes)
	w.save(item, 0, 1, 2, 3)
	w.run(8 * w.Genesis.Epoch)
	outage.Lift()
	w.wantListed(item, 4, 4)
	w.await("the asker to be current", 5*w.Genesis.Epoch, func() bool { return !w.stale(4) })
	if reports := w.tally(4, item, w.epoch()).Reports; len(reports) != 4 || slices.ContainsFunc(reports, evidence.Report.Renewed) {
		t.Errorf("the tally has %v", reports)
	}
	w.run(8 * w.Genesis.Epoch)
	if w.certified(item, 4) {
		t.Error("the listing never lapses")
	}
}
