package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// Only one relay has a stamp of the second source. Once the listing has lapsed, it gets a copy through the first.
func TestAFurtherCopyThroughAnotherSourceListsALapsedItem(t *testing.T) {
	for name, c := range map[string]struct {
		peers roster.ID
		fault func(*world, ...roster.ID)
	}{
		"no fault":                     {7, func(*world, ...roster.ID) {}},
		"a keeper that loses its disk": {7, (*world).wipe},
		"no keeper, and it restarts":   {15, (*world).restart},
	} {
		t.Run(name, func(t *testing.T) {
			w := distrustful(t, c.peers, withAnHour, func(s *roster.Sizes) { s.CommitteeSize = 5 })
			item := w.item(evidence.Stamp)
			relay := w.Layout.At(w.Assign(item).Committee(w.Assign(item).Choices()-1), 0)
			others := w.others(3, []roster.ID{relay})
			w.stampFor(0, item, others...)
			w.stampFor(1, item, relay)
			w.wantListed(item, others[0], 4)
			w.runIntoEpoch(8)
			c.fault(w, relay)
			if w.run(w.Genesis.Epoch); w.certified(item, others[0]) {
				t.Fatal("it is still listed, with no new copy")
			}
			w.stampFor(0, item, relay)
			w.await("the second listing", 10*time.Second, func() bool { return w.certified(item, others...) })
			if w.run(6 * w.Genesis.Epoch); w.certified(item, others[0]) {
				t.Error("the second listing does not lapse")
			}
		})
	}
}

// cutPastTheWindow has two relays save an item. Two more get it two epochs before those expire, and are each still cut off eight epochs later.
func cutPastTheWindow(t *testing.T, scheme evidence.Scheme) (*world, evidence.Item) {
	w := newTown(t, 7, 5*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 60 })
	item := w.item(scheme)
	w.save(item, 0, 1)
	w.run(8 * w.Genesis.Epoch)
	w.parted = func(a, b roster.ID) bool { return a != b && max(a, b) >= 5 }
	w.relink()
	w.run(2 * w.Genesis.Epoch)
	w.deliver(item, 5, 6)
	w.run(8 * w.Genesis.Epoch)
	return w, item
}

func TestLateReportsMeetThoseThatHaveExpired(t *testing.T) {
	for name, meanwhile := range map[string]func(*world, evidence.Item){
		"a later copy": func(w *world, item evidence.Item) { w.save(item, 2) },
		"many windows, and restarts": func(w *world, _ evidence.Item) {
			for range 4 {
				w.run(21 * w.Genesis.Epoch)
				w.restart(w.Roster.IDs()...)
			}
		},
		"disks that are lost in turn": func(w *world, _ evidence.Item) {
			for id := range roster.ID(5) {
				w.wipe(id)
				w.run(3 * w.Genesis.Epoch)
			}
		},
	} {
		for _, scheme := range []evidence.Scheme{evidence.Claim, evidence.Stamp} {
			t.Run(fmt.Sprint(name, ", ", scheme), func(t *testing.T) {
				w, item := cutPastTheWindow(t, scheme)
				meanwhile(w, item)
				w.setApart()
				w.await("the listing", 4*w.Genesis.Epoch, func() bool { return w.flagged(item, 0) })
				if e, _ := w.peers[0].List().Certified(item); e.Count != 4 || !w.Counts(1, e.HeldIn()) {
					t.Errorf("it is listed as %+v", e)
				}
				if w.run(12 * w.Genesis.Epoch); w.certified(item, 0) || w.debts(w.Roster.IDs()...) > 0 {
					t.Error("it is still listed or owed twelve epochs later")
				}
			})
		}
	}
}

func TestLateReportsMeetNoneThatHadExpiredBeforeThem(t *testing.T) {
	w := newTown(t, 7, 5*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 60 })
	item, dated := w.item(evidence.Stamp), w.epoch()
	w.save(item, 0, 1)
	w.setApart(5, 6)
	w.runInto(dated+w.Reach()+1, time.Second)
	w.deliver(item, 5, 6)
	w.run(8 * w.Genesis.Epoch)
	if w.setApart(); w.within(8*w.Genesis.Epoch, func() bool { return w.certified(item, 0) }) {
		t.Error("copies that came over a window apart are listed")
	}
}

func TestLateReportsMeetThoseThatExpiredBeforeARosterVersion(t *testing.T) {
	w, item := cutPastTheWindow(t, evidence.Stamp)
	w.change(w.Next(w.epoch() + 2))
	w.run(8 * w.Genesis.Epoch)
	w.setApart()
	w.await("the listing", 8*w.Genesis.Epoch, func() bool { return w.flagged(item, 0) })
}

// The relay is dropped in a cut of 80 epochs, and returns under a new id. Its old stamp's renewal is lost on every path.
func TestAFormerIdsStampCountsThoughItsRenewalIsLost(t *testing.T) {
	const relay, asker, epoch = 6, 4, 5 * time.Second
	for _, restarts := range [][]roster.ID{nil, span(0, relay)} {
		t.Run(fmt.Sprint(len(restarts), " restart"), func(t *testing.T) {
			w := newTown(t, 7, epoch, withAnHour)
			item := w.item(evidence.Stamp)
			w.save(item, 1, 2, 3)
			w.setApart(relay)
			dropped := w.Next(3, func(d *roster.Draft) { _ = d.Leave(relay) })
			rulestest.Must(0, w.peers[asker].AddRoster(dropped.Roster))
			w.run(3 * epoch)
			w.deliver(item, relay)
			rulestest.Must(0, w.peers[asker].AddRoster(dropped.Next(82, func(d *roster.Draft) {
				d.Join(w.Key(relay).Public(), w.Version.Network.VoteKey(w.Key(relay)), "back.invalid:7400")
			}).Roster))
			w.run(40 * epoch)
			w.restart(restarts...)
			w.run(50 * epoch)
			w.kill(relay)
			w.Drop(scene.Copies | scene.Shares | scene.Batches)
			back := w.add(w.Key(relay), slices.Clone(w.peers[asker].rosters)...)
			w.Tap(func(from, _ roster.ID, m wire.Message) bool { // Its own member has the renewal.
				return from != back || m.Kind != wire.Proof && m.Kind != wire.Offer
			})
			w.peers[back].log = w.peers[relay].log
			w.restart(back)
			w.setApart()
			w.await("the listing", 6*epoch, func() bool { return w.flagged(item, asker) })
		})
	}
}

// As TestAFurtherCopyThroughAnotherSourceListsALapsedItem, but the relay has a new id, or its copy is late.
func TestAFurtherCopyListsALapsedItemAfterItsRelayWasAway(t *testing.T) {
	const relay, asker = 6, 4
	for name, play := range map[string]func(*world, evidence.Item){
		"dropped": func(w *world, item evidence.Item) {
			w.kill(relay)
			dropped := w.Next(10, func(d *roster.Draft) { _ = d.Leave(relay) })
			rulestest.Must(0, w.peers[asker].AddRoster(dropped.Roster))
			rulestest.Must(0, w.peers[asker].AddRoster(dropped.Next(13, func(d *roster.Draft) {
				d.Join(w.Key(relay).Public(), w.Version.Network.VoteKey(w.Key(relay)), "back.invalid:7400")
			}).Roster))
			w.runIntoEpoch(13)
			back := w.add(w.Key(relay), slices.Clone(w.peers[asker].rosters)...)
			w.peers[back].log = w.peers[relay].log
			w.restart(back)
			w.runIntoEpoch(15)
			w.stampFor(0, item, back)
		},
		"down": func(w *world, item evidence.Item) {
			w.setApart(relay)
			w.stampFor(0, item, relay)
			w.peers[relay].log.Sync()
			w.kill(relay)
			w.runIntoEpoch(13)
			w.restart(relay)
			w.setApart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := distrustful(t, 7, withAnHour)
			item := w.item(evidence.Stamp)
			w.stampFor(0, item, 1, 2, 3)
			w.stampFor(1, item, relay)
			w.wantListed(item, asker, 4)
			w.runIntoEpoch(8)
			if play(w, item); w.certified(item, asker) {
				t.Fatal("it is listed before the copy has been sent")
			}
			w.await("the second listing", 20*time.Second, func() bool { return w.flagged(item, asker) })
			if w.run(7 * w.Genesis.Epoch); w.certified(item, asker) {
				t.Error("the second listing does not lapse")
			}
		})
	}
}

// Only one relay has a stamp of the second source. It gets a copy through the first in the last epoch in which that stamp counts.
func TestAFurtherCopyProvesAnItemThoughItsHoldersOldStampIsNeeded(t *testing.T) {
	const relay, asker = 6, 4
	w := distrustful(t, 7, func(s *roster.Sizes) { s.Window.Seconds = int(10 * rulestest.Epoch.Seconds()) })
	item, dated := w.item(evidence.Stamp), w.epoch()
	w.stampFor(0, item, 1, 2, 3)
	w.stampFor(1, item, relay)
	w.wantListed(item, asker, 4)
	w.runInto(dated+w.Reach(), time.Second)
	if w.certified(item, asker) {
		t.Fatal("it is still listed, with no new copy")
	}
	w.stampFor(0, item, relay)
	w.await("the second listing", 2*w.Genesis.Epoch, func() bool { return w.flagged(item, asker) })
}
