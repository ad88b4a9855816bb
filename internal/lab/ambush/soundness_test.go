package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// A machine that boots from a snapshot often has the snapshot's time, until that is set.
func TestOldDisksThatBootWithSlowClocksDenyNothing(t *testing.T) {
	a := newArena(t, 12, 20*time.Second)
	all := a.Roster.IDs()
	a.run(5 * time.Second)
	var restores []func()
	for _, id := range all[:8] {
		restores = append(restores, a.snapshot(id))
	}
	a.run(100 * time.Second)
	lost := a.item(evidence.Stamp)
	a.deliver(lost, all...)
	a.run(15 * time.Second)
	a.kill(all...)
	const slow = 110 * time.Second
	a.elapsed -= slow
	for _, restore := range restores {
		restore()
	}
	a.elapsed += slow
	for _, id := range all[:8] {
		a.peers[id].started += slow
	}
	a.denyNothing(40*time.Second, lost, all[:8])
}

func TestDroppedPeersThatRestartDenyNothingForThreeEpochs(t *testing.T) {
	for name, alone := range map[string]time.Duration{"together": 0, "each alone at first": 50 * time.Second} {
		t.Run(name, func(t *testing.T) {
			a := newArena(t, 11, 10*time.Second)
			members, six := a.Roster.IDs()[:5], a.Roster.IDs()[5:]
			a.kill(six...)
			next := a.Next(a.epoch()+roster.Notice, func(d *roster.Draft) {
				d.WritesOff = true
				for _, id := range six {
					rulestest.Must(0, d.Leave(id))
				}
			})
			for _, id := range members {
				rulestest.Must(0, a.peers[id].AddRoster(next.Roster))
			}
			a.run((roster.Notice + 5) * a.Genesis.Epoch)
			a.parted = func(x, y roster.ID) bool { return slices.Contains(six, x) || slices.Contains(six, y) }
			for _, id := range six {
				a.snapshot(id)()
			}
			a.run(alone)
			item := a.item(evidence.Stamp)
			if a.deliver(item, members...); !a.within(a.Genesis.Epoch, func() bool { return a.flagged(item, members...) }) {
				t.Fatalf("setting up: the members say %v", a.verdicts(item, members...))
			}
			a.parted = func(x, y roster.ID) bool { return slices.Contains(six, x) != slices.Contains(six, y) }
			a.relink()
			a.denyNothing(3*a.Genesis.Epoch, item, six)
		})
	}
}

func TestTheSmallerSideOfAChosenCutSoonListsNothing(t *testing.T) {
	last := time.Duration(0)
	for at := 3 * time.Second; at <= 9*time.Second; at += time.Second {
		a := newArena(t, 63, 40*time.Second, func(s *roster.Sizes) { s.Links, s.JurySize, s.CommitteeSize = 32, 21, 21 })
		a.run(22*time.Second - a.elapsed)
		first := a.Juries(1)[0].Jurors
		second := slices.DeleteFunc(slices.Clone(a.Roster.IDs()), func(id roster.ID) bool { return slices.Contains(first, id) })
		a.Tap(func(from, to roster.ID, _ wire.Message) bool {
			return slices.Contains(first, from) == slices.Contains(first, to)
		})
		a.run(at)
		item := a.item(evidence.Stamp)
		a.deliver(item, first...)
		if !a.within(3*time.Second, func() bool { return a.certifiedAt(item, first...) > 0 }) {
			break
		}
		if a.within(30*time.Second, func() bool { return a.elapsed > 50*time.Second && a.verdicts(item, second...)["not_popular"] > 0 }) {
			last = at
		}
	}
	if t.Logf("mail that came %v into the cut was flagged there, and denied by the rest", last); last > 4500*time.Millisecond {
		t.Fail()
	}
}

// The last updates before a power cut are dated 6 s ahead, as a lying proposer can have them where clocks are 2 s fast. One liar repeats those without entries.
func TestOldDisksTakeNoWordFromBeforeAPowerCut(t *testing.T) {
	a := newArena(t, 12, time.Minute)
	all := a.Roster.IDs()
	for _, p := range a.peers {
		p.ahead = 6 * time.Second
	}
	a.run(6 * time.Second)
	var restores []func()
	for _, id := range all[:8] {
		restores = append(restores, a.snapshot(id))
	}
	var kept []wire.Message
	a.Tap(func(_, to roster.ID, m wire.Message) bool {
		if scene.Updates.Has(m) && to == all[0] && !hasEntries(m) {
			m.Body = slices.Clone(m.Body)
			kept = append(kept, m)
		}
		return true
	})
	a.run(2 * time.Second)
	lost := a.item(evidence.Stamp)
	a.deliver(lost, all...)
	a.await("the listing", 5*time.Second, func() bool { return a.certified(lost, all...) })
	a.kill(all...)
	a.LiftAll()
	for _, restore := range restores {
		restore()
	}
	a.run(2500 * time.Millisecond)
	for _, m := range kept {
		a.say(all[0], m, all[1:8]...)
	}
	a.denyNothing(15*time.Second, lost, all[1:8])
}

// Peers restart in turns. outage is for how long most of those that run may be unable to deny what nobody has.
// It is four epochs where too few have kept running, and a member is away that may have more than the rest.
func TestRestartsInTurnAreNoOutage(t *testing.T) {
	const s = time.Second
	for _, tc := range []struct {
		name                       string
		peers, away, each, turns   int
		down, every, epoch, outage time.Duration
	}{
		{"3, rolling", 3, 0, 1, 3, 10 * s, 20 * s, 30 * s, 0},
		{"3, one away, one restart", 3, 1, 1, 1, 2 * s, 10 * s, 30 * s, 105 * s},
		{"5, rolling", 5, 0, 1, 5, 8 * s, 12 * s, 30 * s, 0},
		{"5, one away, rolling", 5, 1, 1, 4, 2 * s, 10 * s, 30 * s, 0},
		{"36, one away, rolling in threes", 36, 1, 3, 11, s, 4 * s, 30 * s, 0},
		{"36, a third silent, rolling in threes", 36, 12, 3, 8, 2 * s, 10 * s, 30 * s, 0},
		{"42, a third silent, 5% an epoch of 20 s", 42, 14, 2, 6, 5 * s, 20 * s, 20 * s, 0},
		{"42, a third silent, 5% an epoch of 10 s", 42, 14, 2, 12, 9 * s, 10 * s, 10 * s, 0},
		{"42, a third silent, 5% an epoch of 5 s", 42, 14, 2, 24, 2 * s, 5 * s, 5 * s, 0},
		{"36, power cut, all back", 36, 0, 36, 1, 10 * s, 20 * s, 30 * s, 4500 * time.Millisecond},
		{"36, power cut, one away", 36, 1, 35, 1, 10 * s, 20 * s, 30 * s, 95 * s},
	} {
		t.Run(tc.name, func(t *testing.T) {
			w := newTown(t, tc.peers, tc.epoch)
			w.run(5750*time.Millisecond - w.elapsed) // A long outage ends with an epoch, so its length depends on when it begins.
			honest, rare := w.Roster.IDs()[tc.away:], w.claimAt(0)
			w.kill(w.Roster.IDs()[:tc.away]...)
			w.run(10 * s)
			stale, most := time.Duration(0), time.Duration(0)
			w.acts = func() {
				up := slices.DeleteFunc(slices.Clone(honest), func(id roster.ID) bool { return w.peers[id].down })
				n := len(up) - w.verdicts(rare, up...)["not_popular"]
				if stale += time.Duration(n) * 50 * time.Millisecond; 2*n > len(up) {
					most += 50 * time.Millisecond
				}
			}
			for turn := range tc.turns {
				var ids []roster.ID
				for i := range tc.each {
					ids = append(ids, honest[(turn*tc.each+i)%len(honest)])
				}
				w.kill(ids...)
				w.run(tc.down)
				w.restart(ids...)
				w.run(tc.every - tc.down)
			}
			w.run(10 * s)
			w.within(6*tc.epoch, func() bool { return w.verdicts(rare, honest...)["not_popular"] == len(honest) })
			t.Logf("each was stale for %.1f s, and most at once for %.1f s", stale.Seconds()/float64(len(honest)), most.Seconds())
			if most > tc.outage {
				t.Errorf("the outage should take %v at most", tc.outage)
			}
		})
	}
}

// With a member away, an outage lasts until all that could have been lost has expired, wherever in an epoch it begins.
func TestAnOutageEndsOnceAllThatItCouldHaveLostHasExpired(t *testing.T) {
	const epoch = 30 * time.Second
	for peers, restarted := range map[int]int{3: 1, 12: 11} {
		for phase := time.Duration(0); phase < epoch; phase += 3700 * time.Millisecond {
			t.Run(fmt.Sprint(peers, "/", phase), func(t *testing.T) {
				w := newTown(t, peers, epoch)
				up := w.Roster.IDs()[1:]
				w.kill(0)
				w.run(10*time.Second + phase)
				w.kill(up[:restarted]...)
				w.run(2 * time.Second)
				w.restart(up[:restarted]...)
				lostIn := w.Genesis.EpochAt(w.wall().Add(2 * clock.Skew))
				w.runIntoEpoch(lostIn + rules.Retain + 1)
				w.awaitDenials(params.Idle+time.Second, up...)
			})
		}
	}
}

// Nine of 19 run on, four come back with empty disks, and six are silent. The soak has such seeds, in which the silent ones lie and nothing is lost.
// Here they are honest, and were a majority with the four.
func TestAllButAMajorityDoNotVouchForWhatThatHasShown(t *testing.T) {
	w := newTown(t, 19, 11*time.Second)
	all, item := w.Roster.IDs(), w.item(evidence.Stamp)
	wiped, majority := all[9:13], all[9:]
	w.Drop(scene.Across(majority...))
	w.deliver(item, majority...)
	w.await("the listing", 15*time.Second, func() bool { return w.flagged(item, majority...) })
	w.kill(majority...)
	w.LiftAll()
	w.wipe(wiped...)
	w.denyNothing(w.Genesis.Epoch, item, all[:13])
}

func hasEntries(m wire.Message) bool { return len(rulestest.Must(rules.ReadUpdate(m)).Entries) > 0 }

// Of 34, eleven are silent and three down, as promise 1 allows. One more is too slow to vote.
func TestOneSlowPeerMakesNoOtherStale(t *testing.T) {
	a := newArena(t, 34, time.Minute)
	slow, rest := a.honest[3], a.honest[4:]
	a.kill(slices.Concat(a.liars, a.honest[:3])...)
	a.Tap(func(from, _ roster.ID, m wire.Message) bool {
		return from != slow || !(scene.Heads|scene.HeadVotes).Has(m) && !scene.Votes.Has(m) && !scene.Proposals.Has(m)
	})
	a.run(20 * time.Second)
	if got := a.verdicts(a.item(evidence.Stamp), rest...); got["not_popular"] < len(rest) {
		t.Errorf("of an item that nobody has, the others say %v", got)
	}
}

// Two of five stay away after a power cut. A restored disk is unsound at its next start too, though it is intact by then.
func TestTrustedDisksEndAPowerCutAtOnceUnlessTheyWereRestored(t *testing.T) {
	for _, restored := range []bool{false, true} {
		w := emptyTown(t, 5, time.Minute)
		all, back, listed := w.Roster.IDs(), w.Roster.IDs()[:3], w.claimAt(0)
		w.trustDisks = true
		w.restart(all...)
		w.run(10 * time.Second)
		backups := w.backUp(back)
		w.deliver(listed, all...)
		w.run(10 * time.Second)
		w.kill(all...)
		for _, id := range back {
			if restored {
				w.peers[id].log, w.peers[id].restored = backups[id], true
			}
			w.peers[id].rebooted = true
			w.restart(id)
			w.peers[id].restored = false
		}
		w.run(time.Second)
		if w.restart(back...); restored {
			w.denyNothing(time.Minute, listed, back)
			continue
		}
		rare := w.claimAt(0)
		w.await("denials", 10*time.Second, func() bool { return w.flagged(listed, back...) && !w.someSay("stale", rare, back) })
	}
}
