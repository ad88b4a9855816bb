package ambush

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// A third of a committee is silent, and one more member comes back. The rest are a majority with it, so there is no count without it.
func TestAMemberCatchesUpThoughAThirdIsSilent(t *testing.T) {
	for _, peers := range []int{4, 5, 6, 7, 12, 64} {
		for how, back := range map[string]func(*world, ...roster.ID){"restarted": (*world).restart, "wiped": (*world).wipe} {
			t.Run(fmt.Sprint(how, " among ", peers), func(t *testing.T) {
				w := newTown(t, peers, 20*time.Second)
				item, home := w.claimAt(0), w.Layout.Members(0)
				asker, member, silent := home[0], home[1], home[len(home)-len(home)/3:]
				w.save(item, asker)
				w.silence(func(from, _ roster.ID) bool { return slices.Contains(silent, from) })
				back(w, member)
				if !w.within(w.Genesis.Epoch/2, func() bool { return !w.status(member).CatchingUp }) {
					t.Fatal("it has not caught up in half an epoch")
				}
				w.await("the asker", w.Genesis.Epoch, func() bool { return !w.stale(asker) })
				if got := w.tally(asker, item, 1); !got.Majority || got.Count != 1 || slices.Contains(townCounts(got, nil), 0) {
					t.Errorf("one report is saved, and the members signed %v", townCounts(got, nil))
				}
			})
		}
	}
}

// The network is at work once half of its founders are. So the rest are late, and they may be most of a committee.
func TestFoundersWhoStartLateCatchUp(t *testing.T) {
	for _, peers := range []int{4, 12, 20, 34} {
		t.Run(fmt.Sprint(peers), func(t *testing.T) {
			t.Parallel()
			w := emptyTown(t, peers, time.Minute)
			for _, i := range rand.New(rand.NewPCG(0, 1)).Perm(peers) {
				w.run(time.Minute / time.Duration(peers))
				w.restart(roster.ID(i))
			}
			unready := func(id roster.ID) bool { return w.stale(id) || w.status(id).CatchingUp }
			if !w.within(w.Genesis.Epoch/2, func() bool { return !slices.ContainsFunc(w.Roster.IDs(), unready) }) {
				t.Error("half an epoch after the last has started, some are not ready")
			}
		})
	}
}
