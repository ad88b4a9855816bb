package ambush

import (
	"errors"
	"fmt"
	"slices"
	"tallyfold.org/tallyfold/internal/core/plane"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// wantNoLowCount fails if a tally's count, or that of one of some members, leaves out the one report that was saved before it was asked for.
func (w *world) wantNoLowCount(asker roster.ID, liars []roster.ID, members ...roster.ID) {
	w.Helper()
	got := w.answer(asker)
	signedLow := slices.ContainsFunc(got.Tallies, func(s peer.SignedTally) bool { return s.Count == 0 && slices.Contains(members, s.Member) })
	if !w.stale(asker) && (signedLow || got.Majority && got.Count == 0) {
		w.Errorf("one report is saved. Honest members signed %v; the count is %d (by a majority: %v); the holders are %v; the asker is not stale",
			townCounts(got, liars), got.Count, got.Majority, townHolders(got))
	}
}

// saveQuickly saves a report within a short hardship.
func (w *world) saveQuickly(item evidence.Item, holder roster.ID) {
	w.Helper()
	w.deliver(item, holder)
	w.await("the receipt", 2*time.Second, func() bool { return w.saved(item, holder) })
}

// Five members of sixteen are paused for under 2 s, and five lie. A report is saved meanwhile, and then asked for.
func TestAMemberThatWakesSignsNoLowCount(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	paused, liars, outside := home[:5], home[5:10], w.others(2, home)
	w.miscount(liars, 0)
	w.pause(true, paused...)
	w.saveQuickly(item, outside[0])
	w.ask(outside[1], item, 1)
	w.run(100 * time.Millisecond)
	w.pause(false, paused...)
	w.wantNoLowCount(outside[1], liars, paused...)
	if got := w.answer(outside[1]); len(got.Tallies) != len(home) {
		t.Errorf("only %d members signed", len(got.Tallies))
	}
}

// Five members have just been cut off from all honest peers but the asker. Five members lie.
// Those that are cut off cannot know better, so only the count is judged.
func TestMembersThatAreCutOffMakeNoLowCount(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	cut, liars, outside := home[:5], home[5:10], w.others(2, home)
	both := append(slices.Clone(liars), outside[1])
	w.miscount(liars, 0)
	w.withhold(liars)
	w.silence(func(a, b roster.ID) bool {
		return slices.Contains(cut, a) != slices.Contains(cut, b) && !slices.Contains(both, a) && !slices.Contains(both, b)
	})
	w.saveQuickly(item, outside[0])
	w.ask(outside[1], item, 1)
	w.wantNoLowCount(outside[1], liars)
}

// Eight members of sixteen lie, which is no majority. One honest member restarts with an empty disk, and the liars link to it first.
func TestAWipedMemberWaitsForAnHonestMate(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	wiped, liars, outside := home[0], home[8:], w.others(2, home)
	w.save(item, outside[0])
	w.run(6 * time.Second)
	w.miscount(liars, 0)
	w.withhold(liars)
	w.parted = func(a, b roster.ID) bool { return a == wiped && slices.Contains(home[1:8], b) }
	w.wipe(wiped)
	w.run(time.Second)
	w.ask(outside[1], item, 1)
	w.wantNoLowCount(outside[1], liars, wiped)
}

// A wipe is no excuse for a count below a member's receipts, since it can say nothing.
// Nobody lies here, and the holders stay up, with their reports and receipts.
func TestAWipedCommitteeSignsNoLowCount(t *testing.T) {
	n := start(t)
	item, holders, asker := n.item(evidence.Stamp, 0), n.Layout.Members(1)[:3], n.Layout.At(2, 0)
	n.deliver(item, holders...)
	n.await("the reports to be saved", 20*time.Second, func() bool {
		return !slices.ContainsFunc(holders, func(id roster.ID) bool { return n.status(id).Counters["reports_saved"] == 0 })
	})
	n.run(10 * time.Second)
	for _, id := range n.Layout.Members(0) {
		n.boot(id)
	}
	low := map[roster.ID]int{}
	n.Watch(scene.Answers).Do(func(_, _ roster.ID, m wire.Message) {
		if count, signed := countIn(rulestest.Must(readAnswer(m.Body))); signed && count < len(holders) {
			low[m.Origin] = count
		}
	})
	n.run(8 * time.Second)
	rulestest.Must(n.peers[asker].AskTally(n.now(asker), item, epoch))
	if n.run(3 * time.Second); len(low) > 0 {
		t.Errorf("%d of %d members signed counts below the %d saved reports: %v", len(low), n.Layout.Size(0), len(holders), low)
	}
}

// Nobody lies. Five members have just lost their mates, and the rest save a report. The five still hear the asker.
func TestAMemberThatHasJustLostItsMatesSignsNoLowCount(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	cut, outside := home[:5], w.others(2, home)
	w.silence(func(a, b roster.ID) bool {
		return slices.Contains(cut, a) != slices.Contains(cut, b) && a != outside[1] && b != outside[1]
	})
	w.saveQuickly(item, outside[0])
	w.ask(outside[1], item, 1)
	w.wantNoLowCount(outside[1], nil, cut...)
	if got := w.answer(outside[1]); !got.Majority {
		t.Errorf("only %d of the other eleven signed", len(got.Tallies))
	}
}

// Five members are cut off from their mates, who save a report. The links come back in two steps while a question waits, and batches are slow to follow.
// In the second case the first four links are reset at the second step.
func TestAMemberWhoseMatesComeBackInTurnSignsNoLowCount(t *testing.T) {
	for name, reset := range map[string]bool{"late answers": false, "links that are reset": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 64, 20*time.Second)
			item, home := w.claimAt(0), w.Layout.Members(0)
			cut, outside := home[:5], w.others(3, home)
			partFrom := func(mates []roster.ID) {
				w.parted = func(a, b roster.ID) bool { return slices.Contains(cut, a) && slices.Contains(mates, b) }
				w.relink()
			}
			partFrom(home[5:])
			w.Drop(scene.Reports|scene.Shares|scene.Batches, scene.To(cut...))
			w.save(item, outside[0])
			partFrom(home[9:])
			w.run(300 * time.Millisecond)
			w.ask(outside[1], item, 1)
			w.run(800 * time.Millisecond)
			if reset {
				partFrom(home[5:])
				partFrom(home[9:])
			} else {
				partFrom(nil)
			}
			w.ask(outside[2], item, 1) // Its roll is answered on the new links.
			w.wantNoLowCount(outside[1], nil, cut...)
			w.LiftAll()
			partFrom(nil)
			w.run(10 * time.Second)
			if got := w.tally(outside[1], item, 1); len(got.Tallies) != len(home) || got.Count != 1 {
				t.Errorf("in the end they sign %v", townCounts(got, nil))
			}
		})
	}
}

// behindLiars has a member lose its disk, and then reach only the lying members of its committee for 8 s. They say that they have nothing.
func behindLiars(t *testing.T, lying int, restarts bool) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	wiped, liars, outside := home[0], home[len(home)-lying:], w.others(2, home)
	w.save(item, outside[0])
	w.run(6 * time.Second)
	w.kill(outside[0])
	w.miscount(liars, 0)
	w.withhold(liars)
	w.parted = func(a, b roster.ID) bool { return a == wiped && slices.Contains(home[1:len(home)-lying], b) }
	w.wipe(wiped)
	if w.run(8 * time.Second); restarts {
		w.restart(wiped)
		w.run(5 * time.Second)
	}
	w.ask(outside[1], item, 1)
	w.wantNoLowCount(outside[1], liars, wiped)

	w.parted = func(roster.ID, roster.ID) bool { return false }
	w.relink()
	w.run(5 * time.Second)
	if got := w.tally(outside[1], item, 1); len(townCounts(got, liars)) != len(home)-lying {
		t.Errorf("after the heal the honest members signed %v", townCounts(got, liars))
	}
}

func TestAWipedMemberNeverTakesHalfOfItsCommitteesWord(t *testing.T) { behindLiars(t, 8, false) }

func TestAWipedMemberSignsNoLowCountWhereLiarsHoldItsCommittee(t *testing.T) {
	behindLiars(t, 9, false)
}

func TestARestartDoesNotMakeAWipedMemberBelieveLiars(t *testing.T) { behindLiars(t, 9, true) }

// Nobody lies, and two mates stay down. The others give the count meanwhile.
func TestAWipedMemberWithAbsentMatesSignsForTheEpochsThatItHasSeen(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	outside := w.others(2, home)
	w.save(item, outside[0])
	w.kill(home[1:3]...)
	w.run(6 * time.Second)
	w.wipe(home[0])
	w.run(8 * time.Second)
	if got := w.tally(outside[1], item, 1); !got.Majority || got.Count != 1 || w.status(home[0]).CatchingUp {
		t.Errorf("one report is saved, and the members signed %v", townCounts(got, nil))
	}
	w.run(w.Genesis.StartOf(4).Sub(w.wall()) + time.Second)
	if got := w.tally(outside[1], item, 4); len(got.Tallies) != len(home)-2 {
		t.Errorf("in epoch 4, %d members signed", len(got.Tallies))
	}
}

// Nobody lies. A whole home comes back from backups, and the holder is gone.
func TestAHomeThatAllComesBackFromBackupsSignsNoLowCount(t *testing.T) { restoreAHome(t, true) }

// A snapshot of a whole disk has the mark too. Each member sees just what it would after a power cut, had the report never been made.
func TestAHomeThatAllComesBackFromSnapshotsSignsNoLowCount(t *testing.T) {
	restoreAHome(t, false)
}

func restoreAHome(t *testing.T, noticed bool) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	outside := w.others(2, home)
	w.run(6 * time.Second)
	backups := w.backUp(home)
	w.save(item, outside[0])
	w.run(3 * time.Second)
	w.kill(outside[0])
	w.kill(home...)
	for id, backup := range backups {
		w.peers[id].log, w.peers[id].restored, w.peers[id].rebooted = backup, noticed, !noticed
	}
	w.restart(home...)
	w.run(8 * time.Second)
	w.ask(outside[1], item, 1)
	w.wantNoLowCount(outside[1], nil, home...)
}

// The holder is gone, so the report is lost. The members restart again, now with logs, and must still say nothing
// of the epochs that it counts in. They sign again for those that they have seen whole.
func TestAWipedCommitteeStaysSilentAcrossARestart(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	outside := w.others(2, home)
	w.save(item, outside[0])
	w.kill(outside[0])
	w.run(4 * time.Second)
	w.wipe(home...)
	w.run(4 * time.Second)
	w.restart(home...)
	w.run(8 * time.Second)
	w.ask(outside[1], item, 1)
	w.wantNoLowCount(outside[1], nil, home...)
	w.run(62*time.Second - w.elapsed)
	if got := w.tally(outside[1], item, 4); len(got.Tallies) != len(home) {
		t.Errorf("in epoch 4, %d members signed", len(got.Tallies))
	}
}

// A member whose disk has failed stores no more reports.
func TestAMemberWithAFailedDiskNeitherSignsNorVouches(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	failed, outside := home[0], w.others(2, home)
	w.peers[failed].Synced(errors.New("no space left on device"))
	w.Watch(scene.Signatures, scene.From(failed)).MayBeIdle().Do(func(_, _ roster.ID, _ wire.Message) {
		t.Error("it signs for a report")
	})
	w.save(item, outside[0])
	w.Watch(matesVouch, scene.From(failed)).Do(func(_, _ roster.ID, m wire.Message) {
		// What it has signed for is on its disk, so it may vouch for that.
		if level, _ := plane.ReadLevel(m.Body); level.Call != 0 && level.Under(w.Roster).Missed <= w.epoch() {
			t.Error("it tells a mate that it has missed nothing")
		}
	})
	w.restart(home[1])
	w.run(time.Second)
	w.ask(outside[1], item, 1)
	w.wantNoLowCount(outside[1], nil, failed)
}

// No peer lies. Every member of the home loses its disk. The holder is up, and has both its reports and their receipts.
func TestASavedReportOutlivesAWipedHome(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	holders := w.others(5, home)
	w.save(item, holders[0])
	w.save(w.claimAt(0), holders[0])
	w.run(6 * time.Second)
	w.wipe(home...)
	w.run(3 * time.Second)
	w.save(item, holders[1:4]...)
	w.wantListed(item, holders[4], 4)
	w.wantHolder(holders[4], item, 1, holders[0])
}

// Nobody lies. A member is cut off from its mates while they save a report, whose batch it then has to fetch. The cut heals while a question waits.
func TestAMemberThatIsBackFetchesBeforeItSigns(t *testing.T) {
	for name, firstFallsSilent := range map[string]bool{"every mate serves": false, "the first that it asks falls silent": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 64, 20*time.Second)
			item, home := w.claimAt(0), w.Layout.Members(0)
			member, outside := home[0], w.others(2, home)
			var held []func()
			cut, silent := true, member
			w.Tap(func(from, to roster.ID, m wire.Message) bool {
				if firstFallsSilent && from == member && silent == member && matesFetch.Matches(from, to, m) {
					silent = to
				}
				switch {
				case to != member || from == outside[1]:
					return true
				case (scene.Announcements.Has(m) || matesOffer.Matches(from, to, m)) && firstFallsSilent:
					return true
				case from == silent, scene.Reports.Has(m), matesServe.Matches(from, to, m) && cut:
					return false
				case cut:
					held = append(held, func() { w.say(from, m, to) })
				}
				return !cut
			})
			w.saveQuickly(item, outside[0])
			w.run(time.Second)
			w.ask(outside[1], item, 1)
			w.run(1200 * time.Millisecond)
			cut = false
			for _, deliver := range held {
				deliver()
			}
			if got := w.answer(outside[1]); !slices.ContainsFunc(got.Tallies, func(s peer.SignedTally) bool { return s.Member == member && s.Count == 1 }) {
				t.Errorf("one report is saved, and the %d members signed %v", len(home), townCounts(got, nil))
			}
		})
	}
}

// A member has missed a report that its mates have saved. Five lying mates announce the batch at once, and never serve it. The others announce it at the roll.
func TestLiarsWhoHoldUpAFetchGetNoLowCount(t *testing.T) {
	for name, served := range map[string]bool{"honest mates serve it": true, "nobody does": false} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 64, 20*time.Second)
			item, home := w.claimAt(0), w.Layout.Members(0)
			member, liars, outside := home[0], home[1:6], w.others(2, home)
			w.Drop(scene.Reports, scene.To(member))
			w.Drop(scene.Seals, scene.To(member)) // It would want the report from an honest sealer first.
			w.Drop(matesServe, scene.To(member), scene.From(liars...))
			unserved := w.Drop(matesServe, scene.To(member)).MayBeIdle()
			announcements := w.Hold(matesOffer, scene.To(member), scene.Not(scene.From(liars...)))
			w.saveQuickly(item, outside[0])
			w.run(1200 * time.Millisecond)
			if announcements.Lift(); served {
				unserved.Lift()
			}
			announcements.Release()
			got := w.tally(outside[1], item, 1)
			signed := slices.ContainsFunc(got.Tallies, func(s peer.SignedTally) bool { return s.Member == member })
			if counts := townCounts(got, nil); signed != served || slices.Contains(counts, 0) {
				t.Errorf("one report is saved, and the %d members signed %v", len(home), counts)
			}
		})
	}
}

// Five lying mates keep announcing batches that do not exist, while questions come one after another.
func TestBatchesThatDoNotExistStopNoCount(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	liars, honest, outside := home[:5], home[5:], w.others(2, home)
	w.save(item, outside[0])
	w.acts = func() {
		for _, member := range honest {
			for _, liar := range liars {
				w.announce(liar, member, gossip.ID{byte(liar), byte(w.elapsed / peer.TickEvery)})
			}
		}
	}
	const questions = 10
	asker := w.peers[outside[1]]
	for range questions {
		rulestest.Must(asker.AskTally(w.now(asker.id), item, 1))
		w.run(3 * step)
	}
	w.await("the tallies", peer.TallyTimeout, func() bool { return len(asker.tallies) == questions })
	for _, got := range asker.tallies {
		if counts := townCounts(got, liars); len(counts) != len(honest) || got.Count != 1 {
			t.Errorf("the count is %d, and the %d honest members signed %v", got.Count, len(honest), counts)
		}
	}
}

// Nobody lies. A member's clock is 7 s slow, so it refuses the first reports of an epoch, which its mates save.
func TestAMemberWithAWrongClockSignsNoLowCount(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	slow, outside := home[0], w.others(2, home)
	w.peers[slow].ahead = -7 * time.Second
	w.restart(slow)
	w.run(20*time.Second - w.elapsed)
	w.saveQuickly(item, outside[0])
	w.ask(outside[1], item, 2)
	w.wantNoLowCount(outside[1], nil, slow)
	w.run(7 * time.Second)
	w.ask(outside[1], item, 2)
	w.wantNoLowCount(outside[1], nil, slow)
}

// Nobody lies. One member is down, and the others lose their disks, five at a time.
func TestATallyOutlivesWipesInTurnWhileAMemberIsDown(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	outside := w.others(2, home)
	w.save(item, outside[0])
	w.run(6 * time.Second)
	w.kill(outside[0], home[0])
	for wiped := range slices.Chunk(home[1:], 5) {
		w.wipe(wiped...)
		w.run(8 * time.Second)
	}
	if got := w.tally(outside[1], item, 1); !got.Majority || got.Count != 1 {
		t.Errorf("one report is saved, and the members signed %v", townCounts(got, nil))
	}
}

// restoreHome has all lose power, with a report saved in epoch 1. They come back from backups, but for the holder and one member of the home, who are late.
func restoreHome(t *testing.T, meanwhile ...func(*world)) (w *world, item evidence.Item, home []roster.ID, holder, asker roster.ID) {
	return restoreHomeAt(t, 0, meanwhile...)
}

// restoreHomeAt is the same, from some time on.
func restoreHomeAt(t *testing.T, from time.Duration, meanwhile ...func(*world)) (w *world, item evidence.Item, home []roster.ID, holder, asker roster.ID) {
	w = newTown(t, 64, 20*time.Second)
	w.run(from - w.elapsed)
	item, home = w.claimAt(0), w.Layout.Members(0)
	outside := w.others(2, home)
	holder, asker = outside[0], outside[1]
	w.run(6 * time.Second)
	backups := w.backUp(w.others(len(w.peers)-2, []roster.ID{holder, home[0]}))
	w.save(item, holder)
	w.run(3 * time.Second)
	all := w.others(len(w.peers))
	w.kill(all...)
	for _, do := range meanwhile {
		do(w)
	}
	for id, backup := range backups {
		w.peers[id].log = backup
	}
	w.restart(slices.DeleteFunc(all, func(id roster.ID) bool { return id == holder || id == home[0] })...)
	w.await("the asker to be current", 15*time.Second, func() bool { return !w.stale(asker) })
	return w, item, home, holder, asker
}

// The report counts in epoch 2 as well, which can be asked about for an epoch after the list's doubt has ended.
func TestAHomeFromBackupsSignsNoLowCountWhileOneCanBeAskedFor(t *testing.T) {
	w, item, home, _, asker := restoreHome(t)
	w.run(w.Genesis.StartOf(2+rules.Retain).Sub(w.wall()) + 10*time.Second)
	if w.stale(asker) {
		t.Fatal("the asker is stale")
	}
	w.ask(asker, item, 2)
	w.wantNoLowCount(asker, nil, home...)
	if got := w.tally(asker, item, w.epoch()); !got.Majority {
		t.Error("the home gives no count of the present epoch")
	}
}

func TestAHomeThatComesBackFromBackupsWaitsForItsLastMember(t *testing.T) {
	w, item, home, holder, asker := restoreHome(t)
	w.run(5 * time.Second)
	w.ask(asker, item, 1)
	w.wantNoLowCount(asker, nil, home...)

	w.restart(home[0], holder)
	w.run(15 * time.Second)
	if got := w.tally(asker, item, 1); !got.Majority || got.Count != 1 {
		t.Errorf("with all back, the members signed %v", townCounts(got, nil))
	}
}

// The report of epoch 1 counts in epoch 2, under a version whose home has nobody to wait for.
func TestANewHomeSignsNoLowCountWhileTheOldOneWaitsForItsLastMember(t *testing.T) {
	w, item, home, holder, asker := restoreHome(t, func(w *world) {
		next := w.Next(2, func(*roster.Draft) {})
		for _, p := range w.peers {
			p.rosters = append(slices.Clone(p.rosters), next.Roster)
		}
	})
	w.run(w.Genesis.StartOf(3).Sub(w.wall()) + 5*time.Second)
	w.ask(asker, item, 2)
	w.wantNoLowCount(asker, nil, w.Roster.IDs()...)

	w.restart(home[0], holder)
	w.run(12 * time.Second)
	if got := w.tally(asker, item, 2); !got.Majority || got.Count != 1 {
		t.Errorf("with all back, the members signed %v", townCounts(got, nil))
	}
}

// The home's members come back an epoch after the rest, or start again when those have outlived their own doubt.
func TestAHomeFromBackupsTakesNoWordOfPeersWhoseDoubtHasOnlyJustExpired(t *testing.T) {
	for _, startsIn := range []uint64{2, 2 + rules.Retain} {
		t.Run(fmt.Sprint("it starts in epoch ", startsIn), func(t *testing.T) {
			w, item, home, _, asker := restoreHome(t)
			w.kill(home...)
			w.run(w.Genesis.StartOf(startsIn).Sub(w.wall()) + 5*time.Second)
			w.restart(home[1:]...)
			w.run(w.Genesis.StartOf(2+rules.Retain).Sub(w.wall()) + 14*time.Second)
			w.ask(asker, item, 2)
			w.wantNoLowCount(asker, nil, home...)
			if slices.ContainsFunc(home[1:], w.stale) {
				t.Error("a member is stale")
			}
			w.run(2 * w.Genesis.Epoch)
			if got := w.tally(asker, item, w.epoch()); !got.Majority {
				t.Error("the home gives no count of the present epoch")
			}
		})
	}
}

// Nobody lies. A home loses its disks, but for one member that stays down. Under the next roster version each has other mates.
func TestCatchingUpUnderOneVersionEndsNoDoubtUnderAnother(t *testing.T) {
	for name, restarts := range map[string]bool{"at once": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 64, 20*time.Second)
			w.change(w.Next(3, func(*roster.Draft) {}))
			item, home := w.claimAt(0), w.Layout.Members(0)
			outside := w.others(2, home)
			w.run(22*time.Second - w.elapsed)
			w.save(item, outside[0])
			w.kill(outside[0], home[0])
			w.wipe(home[1:]...)
			if w.run(8 * time.Second); restarts {
				w.restart(home[1:]...)
				w.run(6 * time.Second)
			}
			w.ask(outside[1], item, 2)
			w.wantNoLowCount(outside[1], nil, home...)
			w.run(65*time.Second - w.elapsed)
			if got := w.tally(outside[1], item, 4); !got.Majority {
				t.Error("the new home gives no count of the present epoch")
			}
		})
	}
}

// Nobody has lost a disk, but all learn of a version only when it is in force.
func TestMembersOfALateVersionAreNotTakenForWiped(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	w.run(22*time.Second - w.elapsed)
	w.restart(w.Roster.IDs()...)
	w.run(43*time.Second - w.elapsed)
	w.change(w.Next(3, func(*roster.Draft) {}))
	w.run(12 * time.Second)
	item := w.claimAt(0)
	w.save(item, 0)
	if got := w.tally(1, item, 3); !got.Majority || got.Count != 1 || got.RosterVersion != 2 {
		t.Errorf("under version %d the members signed %v", got.RosterVersion, townCounts(got, nil))
	}
}

// The report is saved under version 1, in an epoch that version 2 governs. That spreads only in the next, after the outage.
func TestALateVersionsHomeSignsNoLowCountWhileTheOldOneWaitsForItsLastMember(t *testing.T) {
	for name, restarts := range map[string]bool{"at once": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			w, item, home, holder, asker := restoreHomeAt(t, 22*time.Second)
			w.run(w.Genesis.StartOf(3).Sub(w.wall()) + time.Second)
			next := w.Next(2, func(*roster.Draft) {})
			back := w.others(len(w.peers)-2, []roster.ID{holder, home[0]})
			for _, p := range w.peers {
				if p.down {
					p.rosters = append(slices.Clone(p.rosters), next.Roster)
				} else if err := p.AddRoster(next.Roster); err != nil {
					t.Fatal(err)
				}
			}
			if slices.Contains(next.Layout.Members(next.Assign(item).Home), home[0]) || slices.Contains(next.Layout.Members(next.Assign(item).Home), holder) {
				t.Fatal("setting up: the new home has an absent member")
			}
			if w.run(w.Genesis.StartOf(4).Sub(w.wall()) + time.Second); restarts {
				w.restart(back...)
			}
			w.run(12 * time.Second)
			w.ask(asker, item, 3)
			w.wantNoLowCount(asker, nil, back...)

			w.restart(home[0], holder)
			w.run(12 * time.Second)
			if got := w.tally(asker, item, 3); !got.Majority || got.Count != 1 {
				t.Errorf("with all back, the members signed %v", townCounts(got, nil))
			}
		})
	}
}

// All come back from backups but for one signer, whose mates start late. Most of their neighbours are not the signer's, and so await nobody.
func TestAHomeFromBackupsTakesNoEarlyWordOfPeersThatAwaitedNobody(t *testing.T) {
	w := newTown(t, 140, 10*time.Second, func(s *roster.Sizes) { s.Links, s.CommitteeSize = 20, 7 })
	item, home := w.claimAt(0), w.Layout.Members(0)
	outside, all := w.others(2, home, w.Layout.Neighbours(home[0])), w.Roster.IDs()
	w.run(w.Genesis.StartOf(2).Sub(w.wall()))
	backups := w.backUp(w.others(len(all)-1, home[:1]))
	w.save(item, outside[0])
	w.kill(all...)
	for id, backup := range backups {
		w.peers[id].log = backup
	}
	w.restart(w.others(len(all)-len(home), home)...)
	w.run(w.Genesis.StartOf(4).Sub(w.wall()) + time.Second)
	w.restart(home[1:]...)
	w.run(w.Genesis.StartOf(3+rules.Retain).Sub(w.wall()) + 4*time.Second)
	w.ask(outside[1], item, 3)
	w.wantNoLowCount(outside[1], nil, home...)
	if got := w.tally(outside[1], item, w.epoch()); !got.Majority {
		t.Error("the home gives no count of the present epoch")
	}
}
