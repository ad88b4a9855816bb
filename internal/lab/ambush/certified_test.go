package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// scoring counts the peers that would give mail the full score for an item.
func (w *world) scoring(item evidence.Item, ids ...roster.ID) (peers int) {
	for _, id := range ids {
		p := w.peers[id]
		if v := answer.Verdict(answer.Standing(p.Standing(), w.now(id)), p.List(), item); v.Certified() || v.Status == client.Popular {
			peers++
		}
	}
	return peers
}

func TestACertifiedItemIsScoredAtOnceAndWithoutABreak(t *testing.T) {
	a := newArena(t, 34, time.Minute)
	alone, others := a.honest[0], a.honest[1:]
	item, rare := a.item(evidence.Stamp), a.item(evidence.Stamp)
	a.run(3 * time.Second)
	a.Drop(scene.Across(alone))
	a.deliver(item, others...)
	a.deliver(rare, others[:a.Roster.Sizes.Need-1]...)
	a.await("the score", 1500*time.Millisecond, func() bool { return a.scoring(item, others...) == len(others) })
	a.await("the listing", 10*time.Second, func() bool {
		if a.scoring(item, others...) < len(others) || a.scoring(rare, others...) > 0 {
			t.Fatalf("%d score the item, and %d the rare one", a.scoring(item, others...), a.scoring(rare, others...))
		}
		if a.verdicts(item, alone)[client.NotPopular] > 0 && a.verdicts(item, others...)[client.Popular] > 0 {
			t.Fatal("one denies what another calls popular")
		}
		return a.flagged(item, others...)
	})
}

// After a power cut with a member away, peers doubt their lists for four epochs. Each might lack the count that makes a reported item popular.
func TestAReportedItemIsScoredWhileThePeersAreInDoubt(t *testing.T) {
	w := distrustful(t, 30)
	up, reported := w.Roster.IDs()[1:], w.item(evidence.Claim)
	w.deliver(reported, up[:5]...)
	w.await("the listing", 20*time.Second, func() bool { return w.allSay(client.Reported, reported) })
	w.kill(w.Roster.IDs()...)
	for _, id := range up {
		w.peers[id].rebooted = true
	}
	w.restart(up...)
	w.await("the restart", 15*time.Second, func() bool { return w.countStale(up...) == 0 })
	if w.verdicts(w.item(evidence.Claim), up...)[client.Stale] < len(up) {
		t.Fatal("setting up: they are not in doubt")
	}
	for _, id := range up {
		p := w.peers[id]
		if v := answer.Verdict(answer.Standing(p.Standing(), w.now(id)), p.List(), reported); v.Remembered == nil || !v.Remembered.Reported {
			t.Fatalf("peer %d says %+v", id, v)
		}
	}
}
