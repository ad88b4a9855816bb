//go:build streams

package ambush

import (
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A home is cut off, saves the report of one of its members, and loses its disks. The rest have only seen it fall silent.
func TestAHomeThatSavesInACutAndIsWipedHidesNoLoss(t *testing.T) {
	for name, cut := range map[string]time.Duration{"for long": 15 * time.Second, "for seconds": 0} {
		t.Run(name, func(t *testing.T) {
			if cut == 0 && knownbug.Open(t, "J220", lowTally) {
				return
			}
			w := newTown(t, 42, 10*time.Second, withAnHour, inSevens)
			item, home := w.claimAt(0), w.Layout.Members(0)
			w.runEpochs(2)
			w.setApart(home...)
			w.save(item, home[0])
			w.run(cut)
			w.kill(home...)
			w.setApart()
			w.wipe(home...)
			w.wantWholeOrStale(6, item, home[:1], w.others(1, home)...)
		})
	}
}

// A twin is down while its home saves a report that nobody else carries, and loses its disks.
func TestATwinThatWasDownIsNoWitness(t *testing.T) {
	w := newTown(t, 14, 10*time.Second, withAnHour, inSevens)
	item, home, twin := w.claimAt(0), w.Layout.Members(0), w.Layout.Members(1)
	w.runEpochs(2)
	w.kill(twin...)
	w.save(item, home[0])
	w.kill(home...)
	w.wipe(home...)
	w.restart(twin...)
	w.wantWholeOrStale(10, item, home[:1], twin[0])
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
