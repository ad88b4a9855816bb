package ambush

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// No more are down than promise 1 allows. Of those that have most neighbours left, 99% must go on denying, however few paths that leaves.
func TestHeadsComeThroughOverlaysOfEveryShape(t *testing.T) {
	hops := func(n int) func(*roster.Sizes) { return func(s *roster.Sizes) { s.Hops = n } }
	for name, tc := range map[string]struct {
		peers int
		sizes func(*roster.Sizes)
		up    func(committee, seat int) bool // if nil, 62% at random
	}{
		"some committees share no path":  {84, hops(1), func(c, seat int) bool { return c >= 4 || c < 2 == (seat < 7) }},
		"committees make no full square": {70, hops(2), func(c, seat int) bool { return c >= 3 || seat%2 == 0 }},
		"one hop":                        {200, hops(1), nil},
		"two hops":                       {1150, hops(2), nil},
		"one hop, among 1,000":           {1000, hops(1), nil},
		"three hops, among 1,200":        {1200, hops(3), nil},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && tc.up == nil {
				t.Skip("it has hundreds of peers")
			}

			t.Parallel()
			a := newArena(t, tc.peers, time.Minute, tc.sizes)
			var up, down []roster.ID
			lots, rare := rand.New(rand.NewPCG(1, 2)).Perm(tc.peers), a.item(evidence.Stamp)
			for _, id := range a.Roster.IDs() {
				if tc.up == nil && lots[id] < tc.peers*62/100 || tc.up != nil && tc.up(a.place(id)) {
					up = append(up, id)
				} else {
					down = append(down, id)
				}
			}
			a.kill(down...)
			connected := slices.DeleteFunc(up, func(id roster.ID) bool {
				neighbours := a.Layout.Neighbours(id)
				return 2*len(slices.DeleteFunc(slices.Clone(neighbours), func(n roster.ID) bool { return a.peers[n].down })) <= len(neighbours)
			})
			a.during(15*time.Second, func() {
				if got := a.verdicts(rare, connected...); 100*got["stale"] > len(connected) {
					t.Fatalf("at %v they say %v", a.elapsed, got)
				}
			})
		})
	}
}
