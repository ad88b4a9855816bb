package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// someSay returns whether any of some peers gives an item that status.
func (w *town) someSay(status string, item evidence.Item, ids []roster.ID) bool {
	return slices.ContainsFunc(ids, func(id roster.ID) bool {
		p := w.peers[id]
		return string(answer.Verdict(answer.Standing(p.Standing(), w.now(id)), p.List(), item).Status) == status
	})
}

// Nobody lies, and no disk is lost. Six members admit seven, and are down when those start.
func TestNewcomersDoNotVouchForEachOthersEmptyLists(t *testing.T) {
	w := newTown(t, 6, 20*time.Second)
	old := w.Roster.IDs()
	var keys []*sig.PrivateKey
	next := w.Next(3, func(d *roster.Draft) {
		for i := range 7 {
			keys = append(keys, sig.FromSeed([32]byte{byte(1 + i)}))
			d.Join(keys[i].Public(), w.Version.Network.VoteKey(keys[i]), fmt.Sprintf("newcomer%d.invalid:7400", i))
		}
	})
	w.change(next)
	w.runInto(2, time.Second)
	listed, rare := w.item(0), w.item(0)
	w.save(listed, old...)
	w.await("the listing", 10*time.Second, func() bool { return w.someSay("popular", listed, old) })
	w.run(time.Second)
	w.kill(old...)
	var newcomers []roster.ID
	for _, key := range keys {
		newcomers = append(newcomers, w.add(key, w.Roster, next.Roster))
	}
	if w.within(30*time.Second, func() bool { return w.someSay("not_popular", listed, newcomers) }) {
		t.Fatal("a newcomer denies a listed item")
	}
	w.restart(old...)
	w.run(15 * time.Second)
	if w.someSay("stale", rare, newcomers) || w.someSay("not_popular", listed, newcomers) {
		t.Error("with all back, a newcomer is stale or lacks the item")
	}
}

// Seven founders of thirteen list an item, and go down. The other six then start for the first time, with one of the seven on an empty disk.
func TestLateFoundersDoNotVouchForAnEmptyDisk(t *testing.T) {
	if knownbug.Open(t, "D46", "denies a listed item") {
		return
	}
	w := emptyTown(t, 13, 20*time.Second)
	all := w.Roster.IDs()
	w.restart(all[:7]...)
	w.runInto(2, time.Second)
	listed := w.item(0)
	w.deliver(listed, all[:7]...)
	w.await("the listing", 30*time.Second, func() bool { return w.someSay("popular", listed, all[:7]) })
	w.run(time.Second)
	w.kill(all[:7]...)
	w.wipe(all[6:]...)
	if w.within(20*time.Second, func() bool { return w.someSay("not_popular", listed, all[6:]) }) {
		t.Error("a peer denies a listed item")
	}
}
