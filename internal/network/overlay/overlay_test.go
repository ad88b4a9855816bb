package overlay_test

import (
	"fmt"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// each runs a test on layouts with full and short committees, and with and without numbers that have no committee.
func each(t *testing.T, test func(*testing.T, *overlay.Layout, roster.Sizes)) {
	for _, tc := range []struct{ peers, hops, links int }{
		{7, 1, 64}, {40, 1, 4}, {43, 1, 30}, {45, 2, 4}, {58, 2, 20}, {135, 3, 4}, {147, 3, 64},
	} {
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			sizes := roster.DefaultSizes(tc.peers, 0, 0)
			sizes.CommitteeSize, sizes.Hops, sizes.Links = 5, tc.hops, tc.links
			members := make([]roster.Member, tc.peers)
			for i := range members {
				members[i].ID, members[i].Key[0] = roster.ID(i), byte(i)
			}
			r, err := roster.New(roster.Header{Sizes: sizes, Seed: []byte("seed")}, members)
			if err != nil {
				t.Fatal(err)
			}
			test(t, overlay.New([32]byte{}, r), sizes)
		})
	}
}

func TestEveryPeerHasOnePlace(t *testing.T) {
	each(t, func(t *testing.T, l *overlay.Layout, sizes roster.Sizes) {
		seated := 0
		for c := range l.Committees() {
			if size := l.Size(c); size < sizes.CommitteeSize || size < l.Paths()-1 || size > l.Paths() {
				t.Errorf("committee %d has %d members for %d paths", c, size, l.Paths())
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

func TestLinksAreMutualAndEnough(t *testing.T) {
	each(t, func(t *testing.T, l *overlay.Layout, sizes roster.Sizes) {
		links := neighbours(l)
		for a, of := range links {
			if len(of) < min(sizes.Links, len(links)-1) {
				t.Fatalf("%d has %d neighbours, and should have %d", a, len(of), sizes.Links)
			}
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

func TestPathsAreShortLinkedAndDisjoint(t *testing.T) {
	each(t, func(t *testing.T, l *overlay.Layout, sizes roster.Sizes) {
		links := neighbours(l)
		for pair := range l.Committees() * l.Committees() {
			from, to := pair/l.Committees(), pair%l.Committees()
			for at, hops := from, 1; at != to; hops++ {
				next := l.Toward(at, to)
				// A hop knows only the origin, and must be able to tell from it who comes before.
				if hops > sizes.Hops || next < 0 || next >= l.Committees() || l.Before(from, next) != at {
					t.Fatalf("from %d to %d, hop %d is from %d to %d", from, to, hops, at, next)
				}
				if back := l.Toward(next, from); back != at {
					t.Fatalf("from %d to %d goes from %d to %d, but the way back from there is by %d", from, to, at, next, back)
				}
				used := map[roster.ID]bool{}
				for path := range l.Paths() {
					if used[l.At(next, path)] = true; !slices.Contains(links[l.At(at, path)], l.At(next, path)) {
						t.Fatalf("path %d has no link from committee %d to %d", path, at, next)
					}
				}
				if len(used) != l.Size(next) {
					t.Fatalf("the paths use %d of committee %d's %d members", len(used), next, l.Size(next))
				}
				at = next
			}
		}
	})
}

func TestTheStagesOfAPathRise(t *testing.T) {
	each(t, func(t *testing.T, l *overlay.Layout, sizes roster.Sizes) {
		for from := range l.Committees() {
			for to := range l.Committees() {
				for at, last := from, -1; at != to; at = l.Toward(at, to) {
					stage := l.Stage(at, l.Toward(at, to))
					if stage <= last || stage > 2*(sizes.Hops-1) {
						t.Fatalf("from %d to %d, the step from %d has stage %d after %d", from, to, at, stage, last)
					}
					last = stage
				}
			}
		}
	})
}
