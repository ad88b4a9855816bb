package ambush

import (
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// In these scenes a saved report is lost, or out of reach, with all who signed for it. A tally may then be stale, but never low.

const lowTally = `a tally that is not stale has`

// askEachEpoch has each of some peers ask for an item's tally twice an epoch, unless it is stale or declines.
// It stops the test if none could ask, since nothing would be judged.
func (w *world) askEachEpoch(epochs int, item evidence.Item, askers []roster.ID, judge func(asker roster.ID)) {
	w.Helper()
	asked, whole := 0, 0
	for range 2 * epochs {
		next := w.elapsed + w.Genesis.Epoch/2
		asking := lo.Filter(askers, func(id roster.ID, _ int) bool {
			w.peers[id].tallies = nil
			if w.stale(id) {
				return false
			}
			_, err := w.peers[id].AskTally(w.now(id), item, w.epoch())
			return err == nil
		})
		for _, id := range asking {
			if asked++; w.answer(id).Majority {
				whole++
			}
			judge(id)
		}
		w.run(next - w.elapsed)
	}
	w.Logf("of %d questions, %d were asked, and %d had a tally that was not stale", 2*epochs*len(askers), asked, whole)
	if asked == 0 {
		w.Fatal("setting up: no peer could ask")
	}
}

// wantWholeOrStale holds some epochs of tallies to promise 3.
func (w *world) wantWholeOrStale(epochs int, item evidence.Item, holders []roster.ID, askers ...roster.ID) {
	w.Helper()
	w.askEachEpoch(epochs, item, askers, func(asker roster.ID) {
		got := w.answer(asker)
		if got.Majority && !w.stale(asker) && !lo.Every(townHolders(got), holders) {
			w.Fatalf("in epoch %d a tally that is not stale has %v, and the reports of %v are saved", got.Epoch, townHolders(got), holders)
		}
	})
}

// needTally stops the test unless a tally has just so many holders, and is not stale.
func (w *world) needTally(asker roster.ID, item evidence.Item, holders int) {
	w.Helper()
	w.await("the asker to be current", 5*w.Genesis.Epoch, func() bool { return !w.stale(asker) })
	if got := w.tally(asker, item, w.epoch()); !got.Majority || got.Count != holders {
		w.Fatalf("the tally has %v (by a majority: %v), and not %d holders", townHolders(got), got.Majority, holders)
	}
}

func (w *world) runEpochs(epochs time.Duration) { w.run(epochs * w.Genesis.Epoch) }

// running returns the peers that are not down.
func (w *world) running() (ids []roster.ID) {
	for _, p := range w.peers {
		if !p.down {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// inSevens makes committees so small that an item's home and twin are a third of 42 peers.
func inSevens(s *roster.Sizes) { s.CommitteeSize = 7 }

func TestAVersionThatDropsASignerHidesNoLossFromThoseWhoWereAway(t *testing.T) {
	dropASigner(t, (*world).kill, (*world).restart)
}

func TestAVersionThatDropsASignerHidesNoLossFromThoseWhoWereCutOff(t *testing.T) {
	dropASigner(t, (*world).setApart, func(w *world, _ ...roster.ID) { w.setApart() })
}

// Four of seven save a report while the rest are away. A version drops one of the four, and the other three lose their disks.
func dropASigner(t *testing.T, leave, comeBack func(*world, ...roster.ID)) {
	w := newTown(t, 7, 10*time.Second, withAnHour)
	item, away := w.item(evidence.Claim), span(4, 7)
	w.save(item, 1)
	w.runEpochs(6)
	leave(w, away...)
	w.save(item, 2)
	w.runEpochs(3)
	w.giveVersion(w.Next(w.epoch()+2, func(d *roster.Draft) { _ = d.Leave(3) }), 0, 1, 2, 3)
	w.runEpochs(8)
	w.kill(0, 1, 2, 3)
	w.wipe(0, 1, 2)
	comeBack(w, away...)
	w.wantWholeOrStale(20, item, []roster.ID{1, 2}, 0, 4)
}

// Six of eleven save a report while the rest are away, and a version drops all six. No disk is lost.
func TestAVersionThatDropsEverySignerHidesNoLoss(t *testing.T) {
	w := newTown(t, 11, 10*time.Second, withAnHour)
	item, signers, away := w.item(evidence.Claim), span(0, 6), span(6, 11)
	w.save(item, 1)
	w.runEpochs(6)
	w.kill(away...)
	w.save(item, 2)
	w.runEpochs(3)
	next := w.Next(w.epoch()+2, func(d *roster.Draft) {
		d.WritesOff = true
		d.LeaveAll(lo.SliceToMap(signers, func(id roster.ID) (roster.ID, bool) { return id, true }))
	})
	w.giveVersion(next, signers...)
	w.runEpochs(8)
	w.kill(signers...)
	w.restart(away...)
	w.giveVersion(next, away...)
	w.wantWholeOrStale(20, item, []roster.ID{1, 2}, away[0])
}

// One of an item's keepers is away while a report is saved. The rest, and the holder, lose their disks.
// They are down while a reseed deals that one into the item's new home.
func TestAKeeperThatWasAwayDoesNotVouchForItsOldCommitteeAfterAReseed(t *testing.T) {
	w := newTown(t, 42, 10*time.Second, withAnHour, inSevens)
	next := w.Next(16, func(d *roster.Draft) { d.Sizes = w.Roster.Sizes })
	item := w.claimAt(0)
	keepers := w.firstCommittees(item, 2)
	away := slices.Min(lo.Intersect(keepers, next.Layout.Members(next.Assign(item).Home)))
	lost := lo.Without(keepers, away)
	w.save(item, lost[0])
	w.runEpochs(6)
	w.kill(away)
	elsewhere := w.keepFrom(item, w.others(len(w.peers)-len(keepers), keepers)...).MayBeIdle()
	w.save(item, lost[1])
	w.runIntoEpoch(14)
	asker := w.others(1, keepers)[0]
	w.needTally(asker, item, 2)
	w.kill(lost...)
	elsewhere.Lift()
	w.giveVersion(next, w.running()...)
	w.runEpochs(8)
	w.wipe(lost...)
	w.restart(away)
	w.wantWholeOrStale(8, item, lost[:2], asker)
}

// The tally as a whole is stale here. But a member's signed count is shown to clients too.
func TestAWipedHomeSignsNoLowCountWhileItsTwinIsDown(t *testing.T) {
	w := newTown(t, 42, 10*time.Second, withAnHour, inSevens)
	item, home := w.claimAt(0), w.Layout.Members(0)
	w.save(item, home[0])
	w.runEpochs(6)
	w.kill(w.firstCommittees(item, 2)...)
	askers := w.running()[:1]
	w.wipe(home...)
	w.askEachEpoch(6, item, askers, func(asker roster.ID) { w.wantNoLowCount(asker, nil, home...) })
}

// A member has joined with the version in force. An item's home and twin, one of which it is in, lose their disks.
func TestAWipedNewcomerHidesNoLossOfAHomeAndItsTwin(t *testing.T) {
	w := newTown(t, 41, 10*time.Second, withAnHour, inSevens)
	key := sig.FromSeed([32]byte{1})
	next := w.Next(3, func(d *roster.Draft) {
		d.Join(key.Public(), w.Version.Network.VoteKey(key), "newcomer.invalid:7400")
		d.Sizes = w.Roster.Sizes
		d.Sizes.Sample++
	})
	w.change(next)
	place, _ := next.Layout.Place(w.add(key, w.Roster, next.Roster))
	w.runEpochs(10)
	item := w.item(evidence.Claim)
	for next.Assign(item).Home != place.Committee {
		item = w.item(evidence.Claim)
	}
	keepers := slices.Concat(next.Layout.Members(place.Committee), next.Layout.Members(next.Assign(item).Committee(1)))
	holder, asker := slices.Min(keepers), w.others(1, keepers)[0]
	w.save(item, holder)
	w.runEpochs(6)
	w.needTally(asker, item, 1)
	w.kill(keepers...)
	w.wipe(keepers...)
	w.wantWholeOrStale(10, item, []roster.ID{holder}, asker)
}

// A snapshot of a whole disk has the mark too. Each member sees just what it would after a power cut, had the report never been made.
func TestKeepersThatAreAllRebootedFromSnapshotsSignNoLowCount(t *testing.T) {
	w := newTown(t, 7, 10*time.Second, withAnHour)
	item, all := w.item(evidence.Claim), w.Roster.IDs()
	w.save(item, 1)
	w.runEpochs(6)
	snapshots := w.backUp(all)
	w.save(item, 2)
	w.runEpochs(3)
	w.kill(all...)
	for id, snapshot := range snapshots {
		w.peers[id].log, w.peers[id].rebooted = snapshot, true
	}
	w.restart(all...)
	w.wantWholeOrStale(10, item, []roster.ID{1, 2}, 0)
}

// Five go back to their first machines, and those show no sign of the time on the spares. The other two were away when the report was saved.
func TestSignersThatAllFailBackSignNoLowCount(t *testing.T) {
	if knownbug.Open(t, "P5", lowTally) {
		return
	}
	w := newTown(t, 7, 10*time.Second, withAnHour)
	item, five := w.item(evidence.Claim), span(0, 5)
	w.save(item, 1)
	first := w.backUp(five)
	clear(w.backups)
	w.kill(5, 6)
	w.save(item, 2)
	w.kill(five...)
	for id, log := range first {
		w.peers[id].log = log
	}
	w.restart(w.Roster.IDs()...)
	w.wantWholeOrStale(10, item, []roster.ID{1, 2}, 0)
}

// Nine members of sixteen lie, and keep from one honest member what they have signed for. It reaches no other mate.
func TestAMemberThatReachesOnlyLyingMatesSignsNoLowCount(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	member, liars, outside := home[0], home[7:], w.others(2, home)
	w.wantAThirdAtMost(liars)
	w.parted = func(a, b roster.ID) bool { return a == member && slices.Contains(home[1:7], b) }
	w.relink()
	w.withhold(liars)
	w.keepFrom(item, member)
	w.save(item, outside[0])
	w.ask(outside[1], item, 1)
	w.wantNoLowCount(outside[1], liars, member)
}

// failOver runs some members from copies of their folders, one at a time, and returns the folders that they have left.
func (w *world) failOver(ids ...roster.ID) (first map[roster.ID]*rulestest.Log) {
	first = map[roster.ID]*rulestest.Log{}
	for _, id := range ids {
		w.kill(id)
		p := w.peers[id]
		first[id], p.log, p.restored = p.log, p.log.Snapshot(), true
		w.restart(id)
		p.restored = false
		w.await("the spare to catch up", 3*w.Genesis.Epoch, func() bool { return !w.status(id).CatchingUp })
	}
	w.runEpochs(1)
	return first
}

// Five go back to folders that show no sign of the time on the spares. The other two were cut off when the report was saved.
func TestMatesRemindThoseWhoFailBackOfTheirSpares(t *testing.T) {
	w := newTown(t, 7, 10*time.Second, withAnHour)
	item, five := w.item(evidence.Claim), span(0, 5)
	w.save(item, 6)
	first := w.failOver(five...)
	w.setApart(5, 6)
	w.save(item, 0)
	w.kill(five...)
	for id, log := range first {
		w.peers[id].log = log
	}
	w.setApart()
	w.restart(five...)
	w.wantWholeOrStale(10, item, []roster.ID{0, 6}, 5)
}

func TestMembersThatFailBackInTurnCostNoTally(t *testing.T) {
	w := newTown(t, 7, 10*time.Second, withAnHour)
	item, five := w.item(evidence.Claim), span(0, 5)
	first := w.failOver(five...)
	w.save(item, 0, 6)
	for _, id := range five {
		w.kill(id)
		w.peers[id].log = first[id]
		w.restart(id)
		w.runEpochs(1)
		w.needTally(5, item, 2)
	}
}
