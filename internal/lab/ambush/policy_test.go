package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// Version 2 adds a source, and version 3 retires the first. In the epoch before, two holders get an item from both. Two more get it in the next.
func TestAStampCountsThoughItRepeatsOneOfASourceThatRetires(t *testing.T) {
	for _, name := range []string{"the holders go down once it is saved", "they restart before they have the version"} {
		t.Run(name, func(t *testing.T) {
			const asker = 4
			w := newTown(t, 34, 20*time.Second)
			item, early, source := rulestest.Item(1), []roster.ID{0, 1}, w.Source()
			source.Index, source.Key = 1, sig.FromSeed([32]byte{1})
			second := w.Next(2, func(d *roster.Draft) {
				policy := d.ChangePolicy(w.Genesis)
				policy.Sources = append(policy.Sources, source.Key.Public())
			})
			third := second.Next(4, func(d *roster.Draft) { d.ChangePolicy(w.Genesis).Sources[0] = sig.PublicKey{} })
			stampAnew := func(id roster.ID) {
				rulestest.Must(w.peers[id].Observe(w.now(id), item, source.Stamp(w.Version.Network, item.Fingerprint(), id, w.wall())))
			}
			forewarned := name == "the holders go down once it is saved"
			if w.change(second); forewarned {
				w.change(third)
			}
			w.run(w.Genesis.StartOf(3).Sub(w.wall()) + 2*time.Second)
			for _, id := range early {
				rulestest.Must(w.peers[id].Observe(w.now(id), item, w.ReportAt(item, id, w.wall()).Evidence))
				w.await("the receipt", 5*time.Second, func() bool { return w.saved(item, id) })
				if stampAnew(id); forewarned {
					w.await("a receipt for epoch 4", 5*time.Second, func() bool { r, _ := w.peers[id].Report(item, 4); return r.State == peer.Saved })
					w.kill(id)
				}
			}
			if w.run(time.Second); !forewarned {
				w.restart(early...)
				w.change(third)
			}
			w.run(w.Genesis.StartOf(4).Sub(w.wall()) + 2*time.Second)
			stampAnew(2)
			stampAnew(3)
			w.wantListed(item, asker, 4)
			if got := w.tally(asker, item, 4); got.Count != 4 {
				t.Errorf("the holders are %v", townHolders(got))
			}
		})
	}
}

// Claims are drawn, so the old version's committees get those of the new one's first epochs. Only they can have the claim of a holder that has gone.
func TestAnOldJuryListsByTheThresholdInForce(t *testing.T) {
	const gone, asker, raised = 0, 20, 10
	w := newTown(t, 34, 20*time.Second, func(s *roster.Sizes) { s.Sample = 30 })
	rare, popular := w.claimAt(0), w.claimAt(0)
	w.run(30*time.Second - w.elapsed)
	w.save(popular, gone)
	w.kill(gone)
	w.change(w.Next(3, func(d *roster.Draft) {
		d.Sizes = w.Roster.Sizes
		d.Sizes.Need, d.Sizes.PopularPPM, d.Sizes.RarePPM = raised, 500_000, 200_000
	}))
	w.run(45*time.Second - w.elapsed)
	w.save(rare, w.others(w.Roster.Sizes.Need, []roster.ID{gone})...)
	w.save(popular, w.others(raised-1, []roster.ID{gone})...)
	w.wantListed(popular, asker, raised)
	if w.run(w.Genesis.Epoch); w.verdicts(rare, asker)["not_popular"] == 0 {
		t.Errorf("the threshold is %d. Of an item with %d holders a peer says %v", raised, w.Roster.Sizes.Need, w.verdicts(rare, asker))
	}
}

// A crossing is a split of nine members, five to four, across the start of a version that gives the four a majority.
type crossing struct {
	// joins says that two join beside the four. Otherwise two of the five leave.
	joins bool
	// leaveToo says that two of the five leave as those join.
	leaveToo bool
	// fourLeave says that two more of them do.
	fourLeave bool
	// madeInCut says that only the four get the version.
	madeInCut bool
	// late says that the cut begins 2.5 s before the version, and the item comes at once.
	late bool
	// stopsEarly says that play returns as soon as the item is listed.
	stopsEarly bool
}

// play returns in the version's first epoch. The five have listed the item, in the cut.
func (c crossing) play(t *testing.T) (w *world, item evidence.Item, five, rest []roster.ID) {
	w = newTown(t, 9, 20*time.Second)
	five, rest = []roster.ID{0, 1, 2, 3, 4}, []roster.ID{5, 6, 7, 8}
	var keys []*sig.PrivateKey
	next := w.Next(4, func(d *roster.Draft) {
		for i := range 2 {
			if key := sig.FromSeed([32]byte{1, byte(i)}); c.joins {
				d.Join(key.Public(), w.Version.Network.VoteKey(key), fmt.Sprintf("newcomer%d.invalid:7400", i))
				keys = append(keys, key)
			}
			if !c.joins || c.leaveToo {
				rulestest.Must(0, d.Leave(five[i]))
			}
			if c.fourLeave {
				rulestest.Must(0, d.Leave(five[2+i]))
			}
		}
	})
	cut := func() {
		w.parted = func(a, b roster.ID) bool { return slices.Contains(five, a) != slices.Contains(five, b) }
		w.relink()
	}
	if c.madeInCut {
		cut()
	}
	rulestest.Must(0, w.peers[rest[0]].AddRoster(next.Roster))
	for _, key := range keys {
		rest = append(rest, w.add(key, w.Roster, next.Roster))
	}
	if w.run(w.Genesis.StartOf(3).Sub(w.wall()) + 5*time.Second); c.late {
		w.run(w.Genesis.StartOf(4).Sub(w.wall()) - 2500*time.Millisecond)
	}
	if c.late { // No link is seen to close.
		w.Drop(scene.Across(five...))
	} else {
		cut()
		w.run(7 * time.Second)
	}
	item = w.claimAt(0)
	w.deliver(item, five...)
	w.await("the listing", 5*time.Second, func() bool { return w.certifiedAt(item, five...) == len(five) })
	if !c.stopsEarly {
		w.run(w.Genesis.StartOf(4).Sub(w.wall()))
	}
	return w, item, five, rest
}

func TestTheSmallerSideOfASplitDeniesNothingOnceAVersionMakesItTheLarger(t *testing.T) {
	for name, c := range map[string]crossing{"two leave": {}, "two join": {joins: true}, "two join in the cut": {joins: true, madeInCut: true}} {
		t.Run(name, func(t *testing.T) {
			w, item, five, rest := c.play(t)
			span := 3*w.Genesis.Epoch - time.Second
			if c.madeInCut { // The five go on listing.
				span = 8 * w.Genesis.Epoch
			}
			if w.within(span, func() bool { return w.verdicts(item, rest...)["not_popular"] > 0 }) {
				t.Fatalf("in epoch %d, of an item that the five have listed, the rest say %v", w.epoch(), w.verdicts(item, rest...))
			}
			own := w.claimAt(0)
			w.deliver(own, rest...)
			if !c.madeInCut {
				w.wantListed(own, rest[0], len(rest))
			} else if w.within(2*w.Genesis.Epoch, func() bool { return w.verdicts(own, rest...)["stale"] < len(rest) }) {
				t.Fatalf("the five still deny, and of an item that the rest hold, those say %v", w.verdicts(own, rest...))
			}
			w.parted = func(roster.ID, roster.ID) bool { return false }
			w.relink()
			healed := w.elapsed
			if rare, stayers := w.claimAt(0), slices.Concat(five[2:], rest); !w.within(w.Genesis.Epoch, func() bool { return w.verdicts(rare, stayers...)["not_popular"] == len(stayers) }) {
				t.Errorf("after the heal, of an item that nobody has, the members say %v", w.verdicts(rare, stayers...))
			}
			w.await("the rest's item", healed+w.Genesis.Epoch-w.elapsed, func() bool { return w.flagged(own, rest...) })
		})
	}
}

// The five crash, and one that stays comes back with an empty disk. With the four it is most of the old version.
func TestAnEmptyDiskDoesNotEndTheDoubtOfTheSmallerSideOfASplit(t *testing.T) {
	for name, c := range map[string]crossing{"two leave": {}, "two join": {joins: true}} {
		t.Run(name, func(t *testing.T) {
			w, item, five, rest := c.play(t)
			w.kill(five...)
			w.parted = func(roster.ID, roster.ID) bool { return false }
			w.run(5 * time.Second)
			w.wipe(five[4])
			running := append(slices.Clone(rest), five[4])
			if w.within(2*w.Genesis.Epoch, func() bool { return w.verdicts(item, running...)["not_popular"] > 0 }) {
				t.Fatalf("of an item that the five have listed, they say %v", w.verdicts(item, running...))
			}
			if rare := w.claimAt(0); !w.within(3*w.Genesis.Epoch, func() bool { return w.verdicts(rare, running...)["not_popular"] == len(running) }) {
				t.Errorf("once that has expired, they say %v of an item that nobody has", w.verdicts(rare, running...))
			}
		})
	}
}

// As above, but it is back before the version begins, so the old jury is not seen to stop.
func TestADoubtThatIsOpenAsAVersionBeginsOutlastsIt(t *testing.T) {
	for name, c := range map[string]crossing{"two leave": {}, "two join": {joins: true}, "both": {joins: true, leaveToo: true}} {
		t.Run(name, func(t *testing.T) {
			c.stopsEarly = true
			w, item, five, rest := c.play(t)
			w.kill(five...)
			w.parted = func(roster.ID, roster.ID) bool { return false }
			w.wipe(five[4])
			running := append(slices.Clone(rest), five[4])
			if w.within(3*w.Genesis.Epoch, func() bool { return w.verdicts(item, running...)["not_popular"] > 0 }) {
				t.Fatalf("in epoch %d, of an item that the five have listed, they say %v", w.epoch(), w.verdicts(item, running...))
			}
			if rare := w.claimAt(0); !w.within(3*w.Genesis.Epoch, func() bool { return w.verdicts(rare, running...)["not_popular"] == len(running) }) {
				t.Errorf("once that has expired, they say %v of an item that nobody has", w.verdicts(rare, running...))
			}
		})
	}
}

// As above, but that one is all that stays of the five. So nobody is away.
func TestADoubtOutlastsAVersionThatAllTheAbsentLeave(t *testing.T) {
	w, item, five, rest := crossing{fourLeave: true, stopsEarly: true}.play(t)
	w.kill(five...)
	w.parted = func(roster.ID, roster.ID) bool { return false }
	w.wipe(five[4])
	running := append(slices.Clone(rest), five[4])
	if w.within(2*w.Genesis.Epoch, func() bool { return w.verdicts(item, running...)["not_popular"] > 0 }) {
		t.Errorf("in epoch %d, of an item that the five have listed, they say %v", w.epoch(), w.verdicts(item, running...))
	}
}

func TestAPowerCutJustAfterAVersionLeavesNoDoubtOnceAllAreBack(t *testing.T) {
	w := newTown(t, 9, 20*time.Second)
	all := w.Roster.IDs()
	w.change(w.Next(3))
	w.runInto(3, time.Second)
	w.restart(all...)
	if rare := w.claimAt(0); !w.within(10*time.Second, func() bool { return w.verdicts(rare, all...)["not_popular"] == len(all) }) {
		t.Errorf("of an item that nobody has, they say %v", w.verdicts(rare, all...))
	}
}

// The five see just what they would if the four were down.
func TestPeersThatAreCutOffFromAVersionDenyNothingThatItsNewMajorityLists(t *testing.T) {
	w, _, five, rest := crossing{joins: true, madeInCut: true}.play(t)
	item := w.claimAt(0)
	w.deliver(item, rest...)
	if w.run(30 * time.Second); w.verdicts(item, rest...)["popular"] > 0 && w.verdicts(item, five...)["not_popular"] > 0 {
		t.Errorf("of an item that the rest list, the five say %v", w.verdicts(item, five...))
	}
	w.parted = nil
	w.relink()
	w.awaitUndenied(item, 2*w.Genesis.Epoch, slices.Concat(five, rest))
}

// Five of nine are gone for good, and a version drops them.
func TestAVersionThatDropsALostMajorityEndsTheDoubtAtOnce(t *testing.T) {
	w := newTown(t, 9, 20*time.Second)
	gone, rest := w.Roster.IDs()[:5], w.Roster.IDs()[5:]
	w.kill(gone...)
	rulestest.Must(0, w.peers[rest[0]].AddRoster(w.Next(w.epoch()+roster.Notice, func(d *roster.Draft) {
		d.WritesOff = true
		for _, id := range gone {
			rulestest.Must(0, d.Leave(id))
		}
	}).Roster))
	w.run(w.Genesis.StartOf(w.epoch()+roster.Notice).Sub(w.wall()) + 10*time.Second)
	if got := w.verdicts(w.claimAt(0), rest...); got["not_popular"] < len(rest) {
		t.Errorf("of an item that nobody has, the rest say %v", got)
	}
}

// changeKey has a holder save a drawn claim, which only the old committees have, and go down. Peer 1 then changes its key in epoch 3.
func changeKey(t *testing.T, keepsOldKey bool, changes ...func(*roster.Sizes)) (*world, evidence.Item) {
	const gone, rekeyed = 0, 1
	w := newTown(t, 34, 20*time.Second, append(changes, func(s *roster.Sizes) { s.Sample = 30 })...)
	item, key := w.claimAt(0), sig.FromSeed([32]byte{1})
	w.run(30*time.Second - w.elapsed)
	w.save(item, gone)
	w.kill(gone)
	w.peers[rekeyed].SetKeys([]*sig.PrivateKey{key, w.Key(rekeyed)})
	w.change(w.Next(3, func(d *roster.Draft) {
		rulestest.Must(0, d.Rekey(rekeyed, key.Public(), w.Version.Network.VoteKey(key)))
		d.Sizes = w.Roster.Sizes
	}))
	if w.run(time.Second); !keepsOldKey {
		w.peers[rekeyed].key = key
		w.wipe(rekeyed)
	}
	w.run(45*time.Second - w.elapsed)
	return w, item
}

func TestADrawnClaimMeetsThatOfAHolderWithANewKey(t *testing.T) {
	w, item := changeKey(t, true)
	w.save(item, 1, 2, 3)
	w.wantListed(item, 4, 4)
}

// It can make no draw that the old version takes.
func TestADrawnClaimMeetsThatOfAHolderThatHasLostItsOldKey(t *testing.T) {
	w, item := changeKey(t, false)
	w.save(item, 1, 2, 3)
	w.wantListed(item, 4, 4)
}

func nearlyAllReport(s *roster.Sizes) { s.RatePPM, s.PopularPPM = 990_000, 250_000 }

func TestASampledClaimMeetsThatOfAHolderWithANewKey(t *testing.T) {
	w, item := changeKey(t, true, nearlyAllReport)
	w.save(item, 1, 2, 3)
	w.wantListed(item, 4, 4)
}

// A claim without a draw has the highest ticket, which is in no sample.
func TestASampledClaimMeetsThatOfAHolderThatHasLostItsOldKey(t *testing.T) {
	w, item := changeKey(t, false, nearlyAllReport)
	w.save(item, 1, 2, 3)
	w.wantListed(item, 4, 4)
}

// The old committees get three claims of one holder: two under its old key, from before and after the change, and one under its new key.
func TestAHolderWithTwoKeysCountsOnce(t *testing.T) {
	w, item := changeKey(t, true)
	for _, at := range []time.Time{w.Genesis.StartOf(2), w.wall()} {
		claim := w.ReportAt(item, 1, at)
		mates := w.Layout.Members(0)
		for _, mate := range mates {
			w.say(mates[0], carrying(scene.Shares, w.Period(w.EpochOf(claim)), claim), mate)
		}
	}
	w.save(item, 1, 2)
	if w.within(w.Genesis.Epoch/2, func() bool { return w.certifiedAt(item, 4) > 0 }) {
		t.Fatal("an item with three holders is listed")
	}
	if got := w.tally(4, item, 3); got.Count != 3 || !got.Majority {
		t.Errorf("the holders are %v (majority: %v)", townHolders(got), got.Majority)
	}
	w.save(item, 3)
	w.wantListed(item, 4, 4)
}

// It is given no update of the old version that would show when that stopped, so it has only its neighbours' word.
func TestAnEmptyDiskOnTheSmallerSideOfASplitSharesTheDoubt(t *testing.T) {
	w := newTown(t, 9, 20*time.Second)
	five, four := w.Roster.IDs()[:5], w.Roster.IDs()[5:]
	w.change(w.Next(4, func(d *roster.Draft) {
		for _, id := range five[:3] {
			rulestest.Must(0, d.Leave(id))
		}
	}))
	w.run(w.Genesis.StartOf(2).Sub(w.wall()) + 15*time.Second)
	w.parted = func(a, b roster.ID) bool { return slices.Contains(five, a) != slices.Contains(five, b) }
	w.relink()
	w.run(8 * time.Second)
	item := w.claimAt(0)
	w.deliver(item, five...)
	w.await("the listing", 5*time.Second, func() bool { return w.certifiedAt(item, five...) == len(five) })
	w.run(w.Genesis.StartOf(6).Sub(w.wall()))
	if w.wipe(four[0]); w.within(w.Genesis.Epoch-time.Second, func() bool { return w.verdicts(item, four...)["not_popular"] > 0 }) {
		t.Fatalf("of an item that the five have listed, the rest say %v", w.verdicts(item, four...))
	}
	if rare := w.claimAt(0); !w.within(5*w.Genesis.Epoch, func() bool { return w.verdicts(rare, four...)["not_popular"] == len(four) }) {
		t.Errorf("once that has expired, they say %v of an item that nobody has", w.verdicts(rare, four...))
	}
}

// Five founders have admitted eight, and three founders then go down.
func TestAPeerThatRestartsAfterGrowthTakesItsNeighboursWord(t *testing.T) {
	w := newTown(t, 5, 20*time.Second)
	var keys []*sig.PrivateKey
	next := w.Next(4, func(d *roster.Draft) {
		for i := range 8 {
			keys = append(keys, sig.FromSeed([32]byte{1, byte(i)}))
			d.Join(keys[i].Public(), w.Version.Network.VoteKey(keys[i]), fmt.Sprintf("newcomer%d.invalid:7400", i))
		}
	})
	w.change(next)
	for _, key := range keys {
		w.add(key, w.Roster, next.Roster)
	}
	w.run(w.Genesis.StartOf(8).Sub(w.wall()))
	w.kill(0, 1, 2)
	w.restart(4, 5)
	if rare := w.claimAt(0); !w.within(10*time.Second, func() bool { return w.verdicts(rare, 4, 5)["not_popular"] == 2 }) {
		t.Errorf("of an item that nobody has, they say %v", w.verdicts(rare, 4, 5))
	}
}

// In the version's first moments the five still count as level, as silence takes time to show.
func TestACutJustBeforeAVersionIsNoticedAfterIt(t *testing.T) {
	w, item, _, rest := crossing{joins: true, late: true}.play(t)
	if w.run(5 * time.Second); w.within(2*w.Genesis.Epoch, func() bool { return w.verdicts(item, rest...)["not_popular"] > 0 }) {
		t.Errorf("of an item that the five have listed, the rest say %v", w.verdicts(item, rest...))
	}
}
