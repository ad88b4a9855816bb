package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// A keeping is a town whose window is fifty epochs. A member of an item's home saved its report ten epochs ago. Nobody lies.
type keeping struct {
	*world
	latest *rulestest.Network
	kept   evidence.Item
	holder roster.ID
}

const keptEpochs = 50

func newKeeping(t *testing.T, peers int) *keeping {
	const epoch = 10 * time.Second
	w := newTown(t, peers, epoch, func(s *roster.Sizes) {
		s.CommitteeSize, s.Window.Seconds = min(7, peers), int(keptEpochs*epoch.Seconds())
	})
	k := &keeping{world: w, latest: w.Network, kept: w.claimAt(0), holder: w.Layout.At(0, 0)}
	k.save(k.kept, k.holder)
	k.runEpochs(10)
	return k
}

// keepers returns the members of some of the item's committees, under the latest version.
func (k *keeping) keepers(choices ...int) (ids []roster.ID) {
	for _, choice := range choices {
		ids = append(ids, k.latest.Layout.Members(k.latest.Assign(k.kept).Committee(choice))...)
	}
	return ids
}

// announceVersion gives the running peers one that begins in the epoch after next.
func (k *keeping) announceVersion(changes ...func(*roster.Draft)) {
	sizes := k.latest.Roster.Sizes
	k.latest = k.latest.Next(k.epoch()+2, append([]func(*roster.Draft){func(d *roster.Draft) { d.Sizes = sizes }}, changes...)...)
	k.giveVersion(k.latest, k.running()...)
}

// reseed returns as a new version begins.
func (k *keeping) reseed(changes ...func(*roster.Draft)) {
	k.announceVersion(changes...)
	k.runIntoEpoch(k.latest.Roster.FromEpoch)
}

// lose has some peers lose their disks at one moment.
func (k *keeping) lose(ids ...roster.ID) {
	k.kill(ids...)
	k.wipe(ids...)
}

func (k *keeping) reboot(ids ...roster.ID) {
	k.kill(ids...)
	for _, id := range ids {
		k.peers[id].rebooted = true
	}
	k.restart(ids...)
}

// asker returns a running peer, once one is current.
func (k *keeping) asker() (asker roster.ID) {
	k.Helper()
	k.await("a peer to be current", 8*k.Genesis.Epoch, func() (found bool) {
		asker, found = lo.Find(k.running(), func(id roster.ID) bool { return !k.stale(id) })
		return found
	})
	return asker
}

// wantNoneLow asks for some epochs. No member may sign for fewer holders, and no tally that has fewer may be current.
func (k *keeping) wantNoneLow(epochs, holders int) {
	k.Helper()
	k.askEachEpoch(epochs, k.kept, []roster.ID{k.asker()}, func(asker roster.ID) {
		got := k.answer(asker)
		if counts := townCounts(got, nil); got.Majority && got.Count < holders || len(counts) > 0 && slices.Min(counts) < holders {
			k.Fatalf("%d reports are saved. In epoch %d the members sign %v, and the count is %d (by a majority: %v)", holders, got.Epoch, counts, got.Count, got.Majority)
		}
	})
}

// wantAllToSign wants a current tally of an item, which each running member of its home has signed.
func (k *keeping) wantAllToSign(item evidence.Item, holders int) {
	k.Helper()
	got := k.tally(k.asker(), item, k.epoch())
	want := slices.Repeat([]int{holders}, len(lo.Intersect(got.Committee, k.running())))
	if counts := townCounts(got, nil); !got.Majority || got.Count != holders || !slices.Equal(counts, want) {
		k.Fatalf("in epoch %d the members sign %v, and not %v; the count is %d (by a majority: %v)", got.Epoch, counts, want, got.Count, got.Majority)
	}
}

// The item's home and twin lose their disks, with the holder among them. What follows must not hide that.
func TestNoTallyIsLowAfterAllKeepersHaveLostAReport(t *testing.T) {
	for name, play := range map[string]func(k *keeping){
		"restarts": func(k *keeping) {
			k.lose(k.keepers(0, 1)...)
			for range 2 {
				k.wantNoneLow(5, 1)
				k.restart(k.Roster.IDs()...)
			}
		},
		"a version at once": func(k *keeping) {
			k.announceVersion()
			k.runInto(k.latest.Roster.FromEpoch-1, k.Genesis.Epoch-time.Second)
			k.lose(k.firstCommittees(k.kept, 2)...)
		},
		"a version in the next epoch": func(k *keeping) {
			k.announceVersion()
			k.runInto(k.latest.Roster.FromEpoch-1, 0)
			k.lose(k.firstCommittees(k.kept, 2)...)
		},
		"a version while they are away": func(k *keeping) {
			away := k.keepers(0, 1)
			k.kill(away...)
			k.reseed()
			k.wantNoneLow(8, 1)
			k.wipe(away...)
			k.wantNoneLow(2, 1)
			k.restart(k.Roster.IDs()...)
		},
		"versions that follow closely": func(k *keeping) {
			k.lose(k.keepers(0, 1)...)
			for range 3 {
				k.reseed()
				k.wantNoneLow(1, 1)
			}
		},
		"each new home is wiped": func(k *keeping) {
			k.lose(k.keepers(0, 1)...)
			for range 2 {
				k.reseed()
				k.wantNoneLow(2, 1)
				k.lose(k.keepers(0)...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeeping(t, 42)
			play(k)
			k.wantNoneLow(3, 1)
		})
	}
}

// No report is lost in these, so every member must soon sign again.
func TestAllSignAgainWhereNoReportIsLost(t *testing.T) {
	for name, play := range map[string]func(k *keeping){
		"home and twin are wiped in turn": func(k *keeping) {
			for _, choice := range []int{0, 1, 0} {
				k.lose(k.keepers(choice)...)
				k.runEpochs(2)
				k.wantAllToSign(k.kept, 1)
			}
		},
		"the old keepers are away over a version": func(k *keeping) {
			away := k.keepers(0, 1)
			k.kill(away...)
			k.reseed()
			k.wantNoneLow(8, 1)
			k.restart(away...)
		},
		"the new keepers are away over a version": func(k *keeping) {
			k.announceVersion()
			away := k.keepers(0, 1)
			k.kill(away...)
			k.runEpochs(8)
			k.restart(away...)
		},
		"each committee is wiped in turn after a version": func(k *keeping) {
			k.reseed()
			for committee := range k.latest.Layout.Committees() {
				k.runEpochs(2)
				k.lose(k.latest.Layout.Members(committee)...)
			}
			k.runEpochs(2)
			k.reboot(k.Roster.IDs()...)
			k.runEpochs(1)
			k.reseed()
			k.wantNoneLow(2, 1)
			k.trustDisksOnce()
		},
		"a fifth are away over three versions": func(k *keeping) {
			k.kill(span(0, 8)...)
			for range 3 {
				k.reseed()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeeping(t, 42)
			play(k)
			k.wantNoneLow(2, 1)
			k.wantAllToSign(k.kept, 1)
		})
	}
}

func TestALossCostsOnlyItsOwnItemsAndOnlyForAWindow(t *testing.T) {
	k := newKeeping(t, 42)
	spared, lost := k.item(evidence.Claim), k.keepers(0, 1)
	for len(lo.Intersect(k.firstCommittees(spared, 2), lost)) > 0 {
		spared = k.item(evidence.Claim)
	}
	k.save(spared, k.holder)
	k.runEpochs(5)
	k.lose(lost...)
	k.wantNoneLow(2, 1)
	k.wantAllToSign(spared, 1)
	k.reseed()
	k.wantNoneLow(2, 1)
	k.wantAllToSign(spared, 1)
	k.runEpochs(keptEpochs)
	k.wantAllToSign(k.kept, 0)
}

// Peer 4 of five is down while a second report is saved. So many of the rest lose their disks before it returns.
func TestAKeeperThatWasAwayVouchesForNothingThatItMissed(t *testing.T) {
	for wiped := range roster.ID(3) {
		t.Run(fmt.Sprint(wiped+2), func(t *testing.T) {
			k := newKeeping(t, 5)
			k.kill(4)
			k.save(k.kept, lo.Without(span(0, 2), k.holder)[0])
			k.runEpochs(3)
			k.lose(span(0, wiped+2)...)
			k.restart(4)
			for range 2 {
				if k.wantNoneLow(6, 2); wiped == 0 {
					k.wantAllToSign(k.kept, 2)
				}
				k.restart(k.Roster.IDs()...)
			}
		})
	}
}

// Four of seven save a second report. Three of those stop, and the fourth is rebooted from a snapshot.
func TestARebootedKeeperDoesNotVouchForItself(t *testing.T) {
	k := newKeeping(t, 7)
	snapshot := k.backUp([]roster.ID{3})[3]
	k.kill(4, 5, 6)
	k.save(k.kept, lo.Without(span(0, 2), k.holder)[0])
	k.runEpochs(3)
	k.kill(0, 1, 2, 3)
	k.peers[3].log = snapshot
	k.reboot(3)
	k.restart(4, 5, 6)
	mute := k.Drop(scene.Across(0), scene.Not(scene.Heartbeats)) // The rebooted member signs heads only once it has heard a fourth other.
	k.restart(0)
	k.run(2 * time.Second)
	k.kill(0)
	mute.Lift()
	k.wantNoneLow(10, 2)
	k.reboot(k.Roster.IDs()...)
	k.wantNoneLow(3, 2)
	k.trustDisksOnce()
	k.wantNoneLow(1, 2)
	k.wantAllToSign(k.kept, 2)
}

// The two that are left see just what they would if the rest had been cut off for a moment, and had saved a report: see wipeAfterACut.
func TestAWipeOfNearlyAllKeepersLosesNoReportAndIsWarnedOf(t *testing.T) {
	k := newKeeping(t, 42)
	wiped := slices.Concat(k.keepers(0)[:6], k.keepers(1)[:6])
	k.announceVersion()
	k.runInto(k.latest.Roster.FromEpoch-1, 0)
	k.lose(wiped...)
	k.runEpochs(1)
	k.wantNoneLow(4, 1)
	got := k.tally(k.asker(), k.kept, k.epoch())
	for _, id := range k.Roster.IDs() {
		if s := k.status(id); got.Count != 1 || s.CatchingUp || !got.Majority && s.LostUntil == 0 {
			t.Errorf("the count is %d (by a majority: %v); peer %d is catching up: %v, and warns until epoch %d", got.Count, got.Majority, id, s.CatchingUp, s.LostUntil)
		}
	}
}

// Nobody can know that the four saved nothing before their wipe: see TestKeepersThatWereDownDuringAWipeHideNoLoss.
func TestEmptyDisksDoNotVouchForEachOther(t *testing.T) {
	k := newKeeping(t, 7)
	k.kill(0, 1, 2)
	k.lose(3, 4, 5, 6)
	k.wantNoneLow(10, 1)
	k.restart(3, 4, 5, 6)
	k.wantNoneLow(10, 1)
	k.restart(k.Roster.IDs()...)
	k.wantNoneLow(2, 1)
	for _, id := range k.Roster.IDs() {
		if got, status := k.tally(id, k.kept, k.epoch()), k.status(id); got.Count != 1 || status.CatchingUp {
			k.Fatalf("peer %d counts %d; catching up: %v", id, got.Count, status.CatchingUp)
		}
	}
	k.save(k.kept, 3)
	k.runEpochs(keptEpochs - 15)
	k.wantAllToSign(k.kept, 1)
}

// Two of seven are away. Two more are rebooted, or restart.
func TestKeepersTakeTheWordOfMatesThatStayedCaughtUp(t *testing.T) {
	for name, fault := range map[string]func(*keeping, ...roster.ID){"reboots": (*keeping).reboot, "restarts": (*keeping).restart} {
		t.Run(name, func(t *testing.T) {
			k := newKeeping(t, 7)
			k.kill(5, 6)
			for id := range roster.ID(2) {
				fault(k, id)
				k.runEpochs(1)
			}
			k.wantAllToSign(k.kept, 1)
		})
	}
}

func TestAReportCountsOnceUntilItsWindowEnds(t *testing.T) {
	k := newKeeping(t, 7)
	other := lo.Without(span(0, 2), k.holder)[0]
	k.save(k.kept, other)
	k.runEpochs(10)
	k.save(k.kept, other)
	k.runInto(keptEpochs-3, 0)
	k.restart(k.Roster.IDs()...)
	k.runInto(1+keptEpochs, time.Second)
	k.wantAllToSign(k.kept, 2)
	k.runInto(2+keptEpochs, time.Second)
	k.wantAllToSign(k.kept, 1)
}

func TestALongerWindowKeepsWhatTheShorterHad(t *testing.T) {
	k := newKeeping(t, 7)
	k.reseed(func(d *roster.Draft) { d.Sizes.Window.Seconds *= 3 })
	k.runEpochs(2 * keptEpochs)
	k.restart(k.Roster.IDs()...)
	k.runEpochs(3)
	k.wantAllToSign(k.kept, 1)
	k.reseed(func(d *roster.Draft) { d.Sizes.Window.Seconds /= 3 })
	k.runEpochs(1)
	k.wantAllToSign(k.kept, 0)
}

// The holder of 200 items has gone. Each day has a reseed, a general restart and a tenth of the disks lost.
func TestReportsFollowTheirCommitteesThroughRosters(t *testing.T) {
	const days, holder = 10, 41
	k := newKeeping(t, 42)
	k.reseed(func(d *roster.Draft) { d.Sizes.Window.Seconds = 3600 })
	items := k.newClaims(200)
	for _, item := range items {
		k.deliver(item, holder)
	}
	k.runEpochs(3)
	k.kill(holder)
	for day := range roster.ID(days) {
		k.reseed()
		k.runEpochs(2)
		k.restart(k.running()...)
		k.runEpochs(rules.Hold)
		k.lose(span(4*day, 4*day+4)...)
		k.runEpochs(3)
		for i := int(day); i < len(items); i += 4 * days {
			k.wantHolder(k.asker(), items[i], k.epoch(), holder)
		}
	}
	for _, item := range items[:20] {
		k.needTally(k.asker(), item, 1)
	}
}

func TestAnEpochCostsTheSameInAnyWindow(t *testing.T) {
	t.Parallel()
	sent := func(windowEpochs int) int {
		w := newArena(t, 7, 4*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 4 * windowEpochs })
		all := w.Watch(scene.Not(scene.Heartbeats))
		for i := range 500 {
			if w.deliver(w.item(evidence.Claim), 1); i == 490 {
				all.Bytes = 0
			}
			w.runEpochs(1)
		}
		return all.Bytes
	}
	if short, long := sent(5), sent(1000); long > short*21/20 {
		t.Errorf("ten epochs take %d bytes with a window of 5, and %d with one of 1,000", short, long)
	}
}

func TestAGeneralRestartSendsNoReportAgain(t *testing.T) {
	const reports = 5000
	k := newKeeping(t, 7)
	for _, item := range k.newClaims(reports) {
		k.deliver(item, 1)
	}
	k.runEpochs(8)
	sent := k.Watch(scene.Reports | scene.Shares | scene.Batches | scene.Cursors | scene.Wants | scene.Levels)
	k.restart(k.Roster.IDs()...)
	if k.run(5 * time.Second); sent.Bytes > 5*reports {
		t.Errorf("a restart of all took %d bytes", sent.Bytes)
	}
	k.runEpochs(2)
	k.wantAllToSign(k.kept, 1)
}

// Peer 0 and three newcomers save a report while the other founders are down, long after they have joined. Then only those founders have their disks.
func TestNewcomersThatAreDownAreWaitedFor(t *testing.T) {
	k := newKeeping(t, 4)
	keys := lo.Times(3, func(i int) *sig.PrivateKey { return sig.FromSeed([32]byte{byte(1 + i)}) })
	k.announceVersion(func(d *roster.Draft) {
		d.Sizes = roster.Sizes{}
		for i, key := range keys {
			d.Join(key.Public(), k.Version.Network.VoteKey(key), fmt.Sprintf("newcomer%d.invalid:7400", i))
		}
	})
	newcomers := lo.Map(keys, func(key *sig.PrivateKey, _ int) roster.ID { return k.add(key, k.Roster, k.latest.Roster) })
	k.runEpochs(20)
	k.kill(1, 2, 3)
	k.kept = k.item(evidence.Claim)
	k.save(k.kept, 0)
	k.runEpochs(6)
	k.kill(newcomers...)
	k.wipe(0)
	k.restart(1, 2, 3)
	k.wantNoneLow(10, 1)
}

// Three of the home's seven say, again and again, that they have lost everything.
func TestLiarsWhoSayThatAllIsLostStopNoTally(t *testing.T) {
	k := newKeeping(t, 42)
	k.reseed()
	liars := lo.Without(k.keepers(0), 0)[:3]
	for range 30 {
		k.wipe(liars...)
		k.run(time.Second)
	}
	k.needTally(0, k.kept, 1)
}

func TestASchemeThatIsDroppedCountsNoMore(t *testing.T) {
	k := newKeeping(t, 7)
	stamped := k.item(evidence.Stamp)
	k.save(stamped, 1)
	k.runEpochs(8)
	k.wantAllToSign(stamped, 1)
	k.reseed(func(d *roster.Draft) {
		d.Policy = k.Policy().Clone()
		d.Policy.Schemes = []string{"claim"}
	})
	k.runEpochs(1)
	k.wantAllToSign(stamped, 0)
	k.wantAllToSign(k.kept, 1)
}

// Nobody is dealt a claim while claims are out, and rows are released meanwhile. The holders are gone when claims are back.
func TestASchemeThatComesBackHasLostNoReport(t *testing.T) {
	for _, peers := range []int{7, 21} {
		t.Run(fmt.Sprint(peers), func(t *testing.T) {
			k := newKeeping(t, peers)
			items := k.newClaims(6)
			for _, item := range items {
				k.save(item, 1, 2)
				k.save(k.item(evidence.Stamp), 3) // Those are released.
			}
			accept := func(schemes ...string) {
				k.reseed(func(d *roster.Draft) { d.ChangePolicy(k.Genesis).Schemes = schemes })
			}
			accept("stamp")
			k.runEpochs(16)
			k.kill(1, 2)
			accept("stamp", "claim")
			for _, item := range items {
				if got := k.tally(k.asker(), item, k.epoch()); got.Majority && got.Count != 2 {
					t.Errorf("a tally that is not stale has %d of 2 holders", got.Count)
				}
			}
			k.runEpochs(3)
			for _, item := range items {
				if got := k.tally(k.asker(), item, k.epoch()); got.Count != 2 || peers == 7 && !got.Majority {
					t.Errorf("in the end a tally has %d of 2 holders (by a majority: %v)", got.Count, got.Majority)
				}
			}
		})
	}
}

// The version in between has inherited all that it accepts. Only the first one's keepers have the claim, and they are away.
func TestNobodyVouchesForClaimsOnTheWordOfAVersionThatTookNone(t *testing.T) {
	k := newKeeping(t, 42)
	away := k.keepers(0, 1)
	k.reseed(func(d *roster.Draft) { d.ChangePolicy(k.Genesis).Schemes = []string{"stamp"} })
	k.runEpochs(4)
	k.kill(away...)
	k.reseed(func(d *roster.Draft) { d.ChangePolicy(k.Genesis).Schemes = []string{"stamp", "claim"} })
	k.wantWholeOrStale(4, k.kept, []roster.ID{k.holder}, k.asker())
	k.restart(away...)
	k.runEpochs(3)
	k.wantAllToSign(k.kept, 1)
}
