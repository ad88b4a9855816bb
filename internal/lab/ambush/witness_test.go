package ambush

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Some peers are cut off, and one of them takes mail. After a while they are down, and then come back with no disks.
// The rest have only seen them fall silent. A tally must have the report if it was called saved.
func wipeAfterACut(w *world, item evidence.Item, side []roster.ID, cut time.Duration) (saved bool) {
	holder := side[len(side)-1]
	w.runEpochs(2)
	w.setApart(side...)
	w.deliver(item, holder)
	w.peers[holder].Hasten(item)
	w.within(2*time.Second, func() bool { return w.saved(item, holder) })
	w.run(cut)
	saved = w.saved(item, holder)
	w.kill(side...)
	w.setApart()
	w.wipe(side...)
	w.wantWholeOrStale(6, item, lo.Ternary(saved, []roster.ID{holder}, nil), w.others(1, side)...)
	return saved
}

func TestAHomeThatIsCutOffSavesNoneOfItsOwnMail(t *testing.T) {
	w := newTown(t, 42, 10*time.Second, withAnHour, inSevens)
	if item := w.claimAt(0); wipeAfterACut(w, item, w.Layout.Members(0), time.Minute) {
		t.Error("it was saved")
	}
}

func TestAHomeThatSavesInACutAndIsWipedHidesNoLoss(t *testing.T) {
	for name, cut := range map[string]time.Duration{"for long": 15 * time.Second, "for seconds": 0} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 42, 10*time.Second, withAnHour, inSevens)
			if item := w.claimAt(0); !wipeAfterACut(w, item, append(w.Layout.Members(0), w.Layout.At(1, 0)), cut) {
				t.Fatal("setting up: nothing was saved")
			}
		})
	}
}

// The holder is in the home, and the twin is down when it takes its mail.
func TestACommitteeThatIsWipedAfterALongAbsenceSignsAgain(t *testing.T) {
	for _, twinIsDown := range []bool{false, true} {
		t.Run(fmt.Sprint("twin is down: ", twinIsDown), func(t *testing.T) {
			k := newKeeping(t, 42)
			home, twin := k.keepers(0), lo.Ternary(twinIsDown, k.keepers(1), nil)
			k.kill(twin...)
			k.save(k.kept, home[1])
			k.kill(home...)
			k.runEpochs(6)
			k.wipe(home...)
			k.wantNoneLow(2, 2)
			k.restart(twin...)
			k.wantNoneLow(3, 2)
			k.wantAllToSign(k.kept, 2)
		})
	}
}

// The rest see just what they see in the next test. Each of the two committees is on the other's path.
func TestTwoCommitteesThatSaveInACutAndAreWipedHideNoLoss(t *testing.T) {
	w := newTown(t, 42, 10*time.Second, withAnHour, inSevens)
	item := w.claimAt(0)
	side := slices.Concat(w.Layout.Members(0), w.Layout.Members(w.Assign(item).Committee(2)))
	if !wipeAfterACut(w, item, side, 15*time.Second) {
		t.Fatal("setting up: nothing was saved")
	}
}

func TestTalliesReturnAfterTwoCommitteesAreWipedSlowly(t *testing.T) {
	if knownbug.Open(t, "J221", `sign \[[1 ]*\], and not \[1 1 1.*by a majority: false`, questionsCounted) {
		return
	}
	k := newKeeping(t, 42)
	lost := k.keepers(0, 2)
	k.kill(lost...)
	k.runEpochs(3)
	k.wipe(lost...)
	k.wantNoneLow(3, 1)
	k.wantAllToSign(k.kept, 1)
}

// To every disk this is just the scene of TestEmptyDisksDoNotVouchForEachOther.
func TestKeepersThatWereDownDuringAWipeHideNoLoss(t *testing.T) {
	k := newKeeping(t, 7)
	other := lo.Without(span(3, 7), k.holder)[0]
	k.kill(0, 1, 2)
	k.save(k.kept, other)
	k.lose(3, 4, 5, 6)
	k.runEpochs(10)
	k.restart(3, 4, 5, 6)
	k.runEpochs(10)
	k.restart(k.Roster.IDs()...)
	k.wantWholeOrStale(4, k.kept, []roster.ID{k.holder, other}, 0)
}

// One member of the home and one of the twin run on with failed disks, and so take no reports. All who have a saved report then lose their disks.
func TestAMemberWithAFailedDiskIsNoWitness(t *testing.T) {
	w := newTown(t, 42, 10*time.Second, withAnHour, inSevens)
	item := w.claimAt(0)
	home, twin := w.Layout.Members(0), w.Layout.Members(w.Assign(item).Committee(1))
	w.runEpochs(2)
	for _, id := range []roster.ID{home[0], twin[0]} {
		w.peers[id].Synced(errors.New("input/output error"))
	}
	w.save(item, home[1])
	w.runEpochs(2)
	w.wipe(slices.Concat(home[1:], twin[1:])...)
	w.wantWholeOrStale(6, item, home[1:2], w.others(1, slices.Concat(home, twin))...)
}
