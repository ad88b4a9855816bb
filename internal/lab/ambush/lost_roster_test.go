package ambush

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A member's log and shelves have records of versions 2 and 3, and it starts with the first roster alone.
func TestAMemberWhoseRostersAreOlderThanItsLogMendsItself(t *testing.T) {
	for _, peers := range []int{7, 34} {
		t.Run(fmt.Sprint(peers, " members"), func(t *testing.T) {
			const member = 0
			w := newTown(t, peers, 20*time.Second, withAnHour)
			listed, rare, second := w.item(evidence.Claim), w.item(evidence.Claim), w.Next(2, func(*roster.Draft) {})
			w.change(second)
			w.change(second.Next(6, func(*roster.Draft) {}))
			w.runInto(9, time.Second)
			w.save(rare, member, 1, 2)
			w.save(listed, member, 1, 2, 3)
			w.wantListed(listed, member, 4)
			w.acts = func() {
				if w.verdicts(listed, member)["not_popular"] > 0 && w.epoch() <= 12 {
					t.Fatal("it denies what it has shown")
				}
			}
			p := w.peers[member]
			p.rosters, p.begun = p.rosters[:1], nil
			for range 2 { // The second start has those records twice.
				w.restart(member)
				w.await("the listing at the member", 20*time.Second, func() bool { return w.flagged(listed, member) })
			}
			w.await("the member's reports", 6*w.Genesis.Epoch, func() bool { return !w.status(member).CatchingUp })
			w.wantHolder(member, rare, w.epoch(), member)
			w.save(rare, 3)
			w.wantListed(rare, member, 4)
		})
	}
}
