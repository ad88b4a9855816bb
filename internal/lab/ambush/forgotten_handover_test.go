package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// turncoat is the member that gets a version on one side of a cut, and comes back without it on the other.
const turncoat = 3

// forgetAHandover cuts three of seven off. The other four get a version that admits seven, and comeBack then starts the turncoat again beside the three.
// Among another odd number, the turncoat is the one in the middle.
func (w *world) forgetAHandover(comeBack func()) {
	members := roster.ID(w.Roster.Len())
	turncoat := members / 2
	cut := func(side []roster.ID) {
		w.parted = func(a, b roster.ID) bool { return slices.Contains(side, a) != slices.Contains(side, b) }
		w.relink()
	}
	cut(span(0, turncoat))
	next, keys := admitting(w.Network, w.epoch()+roster.Notice, 7)
	w.giveVersion(next, members-1)
	for _, key := range keys {
		w.add(key, w.Roster, next.Roster)
	}
	w.run(w.Genesis.Epoch)
	if w.peers[turncoat].Roster(2) == nil {
		w.Fatal("setting up: the version has not spread")
	}
	old, rest := span(0, turncoat+1), span(turncoat+1, members+7)
	cut(old)
	comeBack()
	w.runEpochs(8)

	item := w.claimAt(0)
	w.deliver(item, rest...)
	if w.within(2*w.Genesis.Epoch, func() bool { return w.someSay(client.Popular, item, rest) && w.someSay(client.NotPopular, item, old) }) {
		w.Fatalf("of an item that the rest list, the old side says %v", w.verdicts(item, old...))
	}
	w.parted = nil
	w.relink()
	w.await("all to list the item", 2*w.Genesis.Epoch, func() bool { return w.flagged(item, slices.Concat(old, rest)...) })
}

func TestAMemberHandsOverToNoVersionThatItCouldNotKeep(t *testing.T) {
	w := newTown(t, 7, 20*time.Second)
	w.peers[turncoat].diskIsFull = true
	w.restart(turncoat)
	w.run(10 * time.Second)
	w.forgetAHandover(func() {
		w.peers[turncoat].diskIsFull = false
		w.restart(turncoat)
	})
}

// backup is snapshot for a node that notices, as a real one does, that its folder is a copy or else that it has rebooted.
func (w *world) backup(id roster.ID, isCopy bool) (restore func()) {
	p := newNode(id, w.Key(id), w.Roster)
	p.log, p.backup, p.restored, p.rebooted = w.backUp([]roster.ID{id})[id], 1, isCopy, !isCopy
	return func() { w.replace(p) }
}

func TestAMemberThatIsRestoredFromBeforeItsHandoverRevivesNoOldVersion(t *testing.T) {
	for name, isCopy := range map[string]bool{"a copy": true, "a snapshot": false} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 7, 20*time.Second)
			w.forgetAHandover(w.backup(turncoat, isCopy))
		})
	}
}

// The second start finds the disk as the first left it.
func TestAFurtherRestartHidesNoForgottenHandover(t *testing.T) {
	for _, epochs := range []int{0, 7} {
		t.Run(fmt.Sprint("after ", epochs, " epochs"), func(t *testing.T) {
			w := newTown(t, 7, 20*time.Second)
			restore := w.backup(turncoat, true)
			w.forgetAHandover(func() {
				restore()
				w.run(time.Second + time.Duration(epochs)*w.Genesis.Epoch)
				w.peers[turncoat].restored = false
				w.restart(turncoat)
			})
		})
	}
}

func TestABackupRevivesNoOldVersionAmongThree(t *testing.T) {
	w := newTown(t, 3, 20*time.Second)
	w.forgetAHandover(w.backup(1, true))
}

// The two see just what they would after a reboot, beside a silent liar.
func TestASnapshotRevivesNoOldVersionAmongThree(t *testing.T) {
	if !knownbug.Open(t, "K214", `the old side says map\[not_popular`) {
		w := newTown(t, 3, 20*time.Second)
		w.forgetAHandover(w.backup(1, false))
	}
}

// The four see just what they would beside a turncoat.
func TestABareMajorityGoesOnAfterAReboot(t *testing.T) {
	if knownbug.Open(t, "K213", `the peers say map\[stale:4\]`) {
		return
	}
	w := newTown(t, 7, 20*time.Second)
	w.kill(4, 5, 6)
	w.backup(0, false)()
	w.awaitDenials((rules.Retain+2)*w.Genesis.Epoch, span(0, 4)...)
}

func TestARebootedBareMajorityAnswersOnceOneMoreIsBack(t *testing.T) {
	w := newTown(t, 7, 20*time.Second)
	w.kill(4, 5, 6)
	w.backup(0, false)()
	w.runEpochs(6)
	w.restart(4)
	w.awaitDenials((rules.Retain+2)*w.Genesis.Epoch, span(0, 5)...)
}

func TestAMajorityGoesOnAfterARebootWhileUnderTwoFifthsAreAway(t *testing.T) {
	for members, up := range map[int]roster.ID{3: 2, 4: 3, 6: 4, 8: 5} {
		t.Run(fmt.Sprint(up, " of ", members), func(t *testing.T) {
			w := newTown(t, members, 20*time.Second)
			w.kill(span(up, roster.ID(members))...)
			w.backup(0, false)()
			w.awaitDenials((rules.Retain+2)*w.Genesis.Epoch, span(0, up)...)
		})
	}
}
