package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// inWindows plays a scene with no window, with one that its faults outlast, and with a long one.
func inWindows(t *testing.T, play func(t *testing.T, window func(*roster.Sizes))) {
	for _, seconds := range []int{0, 30, 3600} {
		t.Run(fmt.Sprint("window of ", seconds), func(t *testing.T) {
			play(t, func(s *roster.Sizes) { s.Window.Seconds = seconds })
		})
	}
}

// debts counts those of some peers.
func (w *world) debts(ids ...roster.ID) (debts int) {
	for _, id := range ids {
		queues := w.status(id).Queues
		debts += queues[slices.IndexFunc(queues, func(q flow.Queue) bool { return q.Name == "to_prove_late" })].Waiting
	}
	return debts
}

// Six relays save their reports, and lose their disks. No jury works for twelve epochs.
func TestSavedReportsAreListedHoweverLateAJuryWorks(t *testing.T) {
	const epoch = 10 * time.Second
	for name, meanwhile := range map[string]func(w *world){
		"a stall":      func(w *world) { w.run(12 * epoch) },
		"a long stall": func(w *world) { w.run((list.LapsedEpochs + 8) * epoch) },
		"restarts of all": func(w *world) {
			for range 6 {
				w.run(2 * epoch)
				w.restart(w.Roster.IDs()...)
			}
		},
		"a loss of power": func(w *world) {
			w.kill(w.Roster.IDs()...)
			w.run(12 * epoch)
			w.restart(w.Roster.IDs()...)
		},
		"two roster versions": func(w *world) {
			second := w.Next(w.epoch() + 6)
			w.change(second)
			w.change(second.Next(w.epoch() + 9))
			w.run(12 * epoch)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWindows(t, func(t *testing.T, window func(*roster.Sizes)) {
				w, holders := newTown(t, 13, epoch, window), []roster.ID{0, 1, 2, 3, 4, 5}
				w.runInto(2, time.Second)
				items, stall := []evidence.Item{w.item(evidence.Stamp), w.item(evidence.Claim)}, w.Drop(scene.Votes)
				for _, item := range items {
					w.save(item, holders...)
				}
				w.wipe(holders...)
				w.run(2 * time.Second)
				meanwhile(w)
				stall.Lift()
				for _, item := range items {
					var e rules.Entry
					w.await("the count", 2*epoch, func() bool { e, _ = w.peers[12].List().Lookup(item); return e.Count == len(holders) })
					if !w.Counts(2, e.HeldIn()) || e.CountedIn+1 < w.epoch() {
						t.Errorf("in epoch %d the reports of epoch 2 are listed as %+v", w.epoch(), e)
					}
					if _, found := w.peers[12].Certificate(item); !found {
						t.Error("the listing has no certificate")
					}
				}
				if w.run(7 * epoch); w.peers[12].List().Entries() > 0 || w.debts(w.Roster.IDs()...) > 0 {
					t.Errorf("seven epochs later %d items are listed, and %d proofs owed", w.peers[12].List().Entries(), w.debts(w.Roster.IDs()...))
				}
			})
		})
	}
}

func TestReportsThatWereSavedOnBothSidesOfASplitAreListed(t *testing.T) {
	saveOnBothSides(t, func(*world) {})
}

func TestReportsFromBothSidesOfASplitAreListedThoughTheirKeepersRestart(t *testing.T) {
	saveOnBothSides(t, func(w *world) {
		w.restart(slices.DeleteFunc(slices.Clone(w.Roster.IDs()), func(id roster.ID) bool { return w.peers[id].down })...)
		w.run(w.Genesis.Epoch)
	})
}

// Each half of the network is a committee, and saves two of an item's reports. They meet only when all are old.
func saveOnBothSides(t *testing.T, beforeTheHeal func(*world)) {
	w := newTown(t, 24, 10*time.Second, func(s *roster.Sizes) { s.CommitteeSize, s.Window.Seconds = 12, 3600 })
	item, one, other := w.item(evidence.Stamp), w.Layout.Members(0), w.Layout.Members(1)
	w.parted = func(a, b roster.ID) bool { return slices.Contains(one, a) != slices.Contains(one, b) }
	w.relink()
	holders := slices.Concat(one[:2], other[:2])
	w.deliver(item, holders...)
	w.run(3 * w.Genesis.Epoch)
	w.kill(holders...)
	w.run(5 * w.Genesis.Epoch)
	beforeTheHeal(w)
	w.parted = nil
	w.relink()
	w.await("the listing", 4*w.Genesis.Epoch, func() bool { return w.status(one[2]).Listed == 1 })
}

func TestLiarsCannotListALapsedItemAgain(t *testing.T) {
	inWindows(t, func(t *testing.T, window func(*roster.Sizes)) {
		a := newArena(t, 9, 5*time.Second, window)
		item := a.item(evidence.Stamp)
		proof := a.proof(item, a.honest[:4])
		a.deliver(item, a.honest[:4]...)
		a.await("the listing", 2*a.Genesis.Epoch, func() bool { return a.flagged(item, a.honest[0]) })
		a.await("it to lapse", 8*a.Genesis.Epoch, func() bool { return a.status(a.honest[0]).Listed == 0 })
		a.wipe(a.honest[5])
		a.await("the empty disk to be filled", 20*time.Second, func() bool { return !a.stale(a.honest[5]) })
		a.during((list.LapsedEpochs+8)*a.Genesis.Epoch, func() {
			a.say(a.liars[0], a.Message(proof, a.epoch()), a.honest...)
			if a.peers[a.honest[0]].List().Entries() > 0 || a.countStale(a.honest...) > 0 {
				t.Fatalf("in epoch %d the honest peers say %v", a.epoch(), a.verdicts(item, a.honest...))
			}
		})
	})
}

// Five of twelve have an item's reports, and are cut off until its listing has lapsed. They cannot know that it was listed.
func TestPeersThatMissedAListingDoNotRepeatItOrWaitForIt(t *testing.T) {
	inWindows(t, func(t *testing.T, window func(*roster.Sizes)) {
		w := newTown(t, 12, 10*time.Second, window)
		item, all, stall := w.item(evidence.Stamp), w.Roster.IDs(), w.Drop(scene.Votes)
		w.save(item, 8, 9, 10, 11)
		w.run(time.Second)
		w.parted = func(a, b roster.ID) bool { return a < 5 && b >= 5 }
		w.relink()
		stall.Lift()
		w.wantListed(item, 8, 4)
		w.run(9 * w.Genesis.Epoch)
		w.parted = nil
		w.relink()
		w.await("all to be current", 20*time.Second, func() bool { return w.countStale(all...) == 0 })
		w.during((params.DoubtfulTries+3)*w.Genesis.Epoch, func() {
			if w.peers[8].List().Entries() > 0 || w.countStale(all...) > 0 {
				t.Fatalf("in epoch %d the peers say %v", w.epoch(), w.verdicts(item, all...))
			}
		})
		if w.debts(all...) > 0 {
			t.Errorf("%d debts are left", w.debts(all...))
		}
	})
}

// As in TestAJuryThatListsNothingKeepsNoPeerCurrent, but for longer than the item's epochs are open.
func TestAStalledJuryIsNotForgottenWhenTheItemsEpochCloses(t *testing.T) {
	inWindows(t, func(t *testing.T, window func(*roster.Sizes)) {
		a := newArena(t, 12, 20*time.Second, window)
		item, up := a.item(evidence.Stamp), a.honest[:len(a.peers)/2]
		a.kill(a.honest[len(up):]...)
		a.Tap(a.voteOnlyForPulses())
		a.deliver(item, up...)
		a.run(3 * params.Fresh)
		a.during(9*a.Genesis.Epoch, func() {
			if a.verdicts(item, up...)["not_popular"] > 0 {
				t.Fatalf("%v after the start the peers say %v", a.elapsed, a.verdicts(item, up...))
			}
		})
		a.LiftAll()
		a.wantListed(item, up[0], len(up))
	})
}

// A liar has a true proof that is late. It proposes the same count as one of today.
func TestALateCountIsNotPassedOffAsAPresentOne(t *testing.T) {
	a := newArena(t, 9, 10*time.Second)
	item := a.item(evidence.Stamp)
	proof := a.proof(item, a.honest[:4])
	a.runInto(7, 5*time.Second)
	a.Drop(scene.Proposals, scene.If(func(from, _ roster.ID, m wire.Message) bool {
		return !rulestest.Must(rules.ReadProposal(m.Period, m.Body)).IsPulse()
	}))
	a.say(a.liars[0], a.Message(proof, a.epoch()), a.honest...)
	a.run(2 * time.Second)
	for i, lateBy := range []uint64{0, 5} {
		p := rules.Proposal{Period: a.Period(7), Time: a.wall(), Entries: []rules.Entry{{Item: item, Count: 4, CountedIn: 7, LateBy: lateBy}}}
		digest, votes := p.Digest(), 0
		a.Tap(func(_, _ roster.ID, m wire.Message) bool {
			if scene.Votes.Has(m) && [8]byte(m.Body) == [8]byte(digest[:]) {
				votes++
			}
			return true
		})
		a.say(a.liars[i], wire.Message{Kind: wire.Proposal, Period: p.Period, Body: p.Pack()}, a.honest...)
		if a.run(2 * time.Second); (votes > 0) != (lateBy > 0) {
			t.Errorf("as late by %d epochs, it has %d votes", lateBy, votes)
		}
	}
}

// Most of one committee is cut off with four holders, and saves a campaign whose holders then go. The other side's juries work all the while.
func TestWhatTheSmallerSideSavesOutlastsALongCut(t *testing.T) {
	inWindows(t, func(t *testing.T, window func(*roster.Sizes)) {
		w := newTown(t, 24, 5*time.Second, window, func(s *roster.Sizes) { s.CommitteeSize = 12 })
		item, side := w.item(evidence.Stamp, 0), slices.Concat(w.Layout.Members(1)[:4], w.Layout.Members(0)[:7])
		w.parted = func(a, b roster.ID) bool { return slices.Contains(side, a) != slices.Contains(side, b) }
		w.relink()
		w.save(item, side[:4]...)
		w.kill(side[:4]...)
		w.run((list.LapsedEpochs + 10) * w.Genesis.Epoch)
		w.parted = nil
		w.relink()
		w.await("the listing", 30*time.Second, func() bool { return w.flagged(item, w.running()...) })
	})
}

// One of seven misses a listing in a cut. The rest restart in turn once it has lapsed.
func TestRestartsInACutListNoLapsedItemAgain(t *testing.T) {
	w := newTown(t, 7, 10*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	item := w.item(evidence.Stamp)
	w.parted = func(a, _ roster.ID) bool { return a == 0 }
	w.relink()
	w.save(item, 1, 2, 3, 4)
	w.run(10 * w.Genesis.Epoch)
	for _, id := range span(1, 7) {
		w.restart(id)
		w.run(3 * time.Second)
	}
	w.parted = nil
	if w.relink(); w.within(4*w.Genesis.Epoch, func() bool { return w.certified(item, 6) }) {
		t.Error("the item is listed again, with no new copy")
	}
}

// A relay takes much mail in a cut, and then the copy that completes a campaign. Its mates fetch that copy at the heal, epochs before it is renewed.
func TestARenewalListsNothingThatHasBeenListedWithItsReport(t *testing.T) {
	w := newTown(t, 7, 5*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	item := w.item(evidence.Stamp)
	w.parted = func(a, _ roster.ID) bool { return a == 0 }
	w.relink()
	w.during(25*time.Second, func() {
		for range 50 {
			w.deliver(w.item(evidence.Stamp), 0)
		}
	})
	w.run(3 * w.Genesis.Epoch)
	w.deliver(item, 0, 1, 2, 3)
	w.run(6 * w.Genesis.Epoch)
	w.parted = nil
	w.relink()
	var first rules.Entry
	w.await("the listing", time.Minute, func() (listed bool) { first, listed = w.peers[6].List().Lookup(item); return listed })
	w.during(10*w.Genesis.Epoch, func() {
		if e, _ := w.peers[6].List().Certified(item); e.CountedIn > first.CountedIn+1 {
			t.Fatalf("it was listed in epoch %d, and again in epoch %d with no new copy", first.CountedIn, e.CountedIn)
		}
	})
}

// The smaller side's holders restart once they have their receipts. A new version begins in the cut, and then all restart.
func TestReportsFromBothSidesOfACutAreListedAfterRestartsAndANewVersion(t *testing.T) {
	w := newTown(t, 24, 5*time.Second, func(s *roster.Sizes) { s.CommitteeSize, s.Window.Seconds = 12, 3600 })
	item, side, other := w.item(evidence.Stamp, 0), slices.Concat(w.Layout.Members(1)[:3], w.Layout.Members(0)[:7]), w.Layout.Members(1)[3:]
	w.parted = func(a, b roster.ID) bool { return slices.Contains(side, a) != slices.Contains(side, b) }
	w.relink()
	w.run(6 * time.Second)
	w.save(item, other[:3]...)
	w.save(item, side[:3]...)
	w.restart(side[:3]...)
	w.change(w.Next(w.epoch() + 3))
	w.run(12 * w.Genesis.Epoch)
	for _, id := range w.Roster.IDs() {
		w.restart(id)
		w.run(time.Second / 2)
	}
	w.parted = nil
	w.relink()
	w.await("the listing", 8*w.Genesis.Epoch, func() bool { return w.flagged(item, other...) })
}

// The last two copies come two epochs before the first two expire, to relays that stay cut off for eight.
func TestCopiesThatMetWithinTheWindowAreListedAfterACutThatOutlastsIt(t *testing.T) {
	w := newTown(t, 7, 5*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 60 })
	item := w.item(evidence.Stamp)
	w.save(item, 0, 1)
	w.run(8 * w.Genesis.Epoch)
	w.parted = func(a, b roster.ID) bool { return a != b && max(a, b) >= 5 }
	w.relink()
	w.run(2 * w.Genesis.Epoch)
	w.deliver(item, 5, 6)
	w.run(8 * w.Genesis.Epoch)
	w.parted = nil
	w.relink()
	w.await("the listing", 8*w.Genesis.Epoch, func() bool { return w.flagged(item, 0) })
}

// The new version's side of a cut saves an item's reports, and cannot list it. Its holders lose their disks, so they renew nothing.
func TestWhatAVersionSavedIsShownThoughItLapsedBeforeThatBegan(t *testing.T) {
	w, _, five, rest := crossing{joins: true, madeInCut: true}.play(t)
	item, holders, all := w.claimAt(0), rest[1:5], slices.Concat(five, rest)
	w.deliver(item, holders...) // Nothing is saved under a version that has not begun.
	w.run(7 * w.Genesis.Epoch)
	w.parted = nil
	w.relink()
	w.await("all to show it", 4*w.Genesis.Epoch, func() bool { return w.flagged(item, all...) })
	if w.run(7 * w.Genesis.Epoch); w.status(rest[0]).Listed > 0 || w.debts(all...) > 0 || w.countStale(all...) > 0 {
		t.Errorf("seven epochs later %d proofs are owed, and the peers say %v", w.debts(all...), w.verdicts(item, all...))
	}
}
