package overlay_test

import (
	"fmt"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// each runs a test on layouts with full and short committees, and with and without numbers that have no committee.
func each(t *testing.T, test func(*testing.T, *overlay.Layout, *genesis.Genesis)) {
	for _, tc := range []struct{ peers, hops, links int }{
		{7, 1, 64}, {40, 1, 4}, {43, 1, 30}, {45, 2, 4}, {58, 2, 20}, {135, 3, 4}, {147, 3, 64},
	} {
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			w := counttest.New(t, tc.peers, func(g *genesis.Genesis) { g.Hops, g.Links = tc.hops, tc.links })
			test(t, w.Layout, w.Genesis)
		})
	}
}

func TestEveryPeerHasOnePlace(t *testing.T) {
	each(t, func(t *testing.T, l *overlay.Layout, g *genesis.Genesis) {
		seated := 0
		for c := range l.Committees() {
			if size := l.Size(c); size < g.CommitteeSize || size < l.Lanes()-1 || size > l.Lanes() {
				t.Errorf("committee %d has %d members for %d lanes", c, size, l.Lanes())
			}
			for seat, id := range l.Members(c) {
				if seated++; !hasPlace(l, id, overlay.Place{Committee: c, Seat: seat}) {
					t.Errorf("peer %d is not in seat %d of committee %d", id, seat, c)
				}
			}
		}
		if _, stranger := l.Place(l.Roster.NextID); stranger || seated != l.Roster.Len() {
			t.Errorf("%d of %d are seated; a stranger: %v", seated, l.Roster.Len(), stranger)
		}
	})
}

func hasPlace(l *overlay.Layout, id roster.ID, want overlay.Place) bool {
	got, ok := l.Place(id)
	return ok && got == want
}

func TestLinksAreMutual(t *testing.T) {
	each(t, func(t *testing.T, l *overlay.Layout, _ *genesis.Genesis) {
		links := neighbours(l)
		for a, of := range links {
			for _, b := range of {
				if a == b || !slices.Contains(links[b], a) {
					t.Fatalf("%d links to %d, which links to %v", a, b, links[b])
				}
			}
		}
	})
}

func neighbours(l *overlay.Layout) map[roster.ID][]roster.ID {
	links := map[roster.ID][]roster.ID{}
	for _, id := range l.Roster.IDs() {
		links[id] = l.Neighbours(id)
	}
	return links
}

func TestLanesAreShortLinkedAndDisjoint(t *testing.T) {
	each(t, func(t *testing.T, l *overlay.Layout, g *genesis.Genesis) {
		links := neighbours(l)
		for pair := range l.Committees() * l.Committees() {
			from, to := pair/l.Committees(), pair%l.Committees()
			for at, hops := from, 1; at != to; hops++ {
				next := l.Toward(at, to)
				// A hop knows only the origin, and must be able to tell from it who comes before.
				if hops > g.Hops || next < 0 || next >= l.Committees() || l.Before(from, next) != at {
					t.Fatalf("from %d to %d, hop %d is from %d to %d", from, to, hops, at, next)
				}
				if back := l.Toward(next, from); back != at {
					t.Fatalf("from %d to %d goes from %d to %d, but the way back from there is by %d", from, to, at, next, back)
				}
				used := map[roster.ID]bool{}
				for lane := range l.Lanes() {
					if used[l.At(next, lane)] = true; !slices.Contains(links[l.At(at, lane)], l.At(next, lane)) {
						t.Fatalf("lane %d has no link from committee %d to %d", lane, at, next)
					}
				}
				if len(used) != l.Size(next) {
					t.Fatalf("the lanes use %d of committee %d's %d members", len(used), next, l.Size(next))
				}
				at = next
			}
		}
	})
}
