package route_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// eachOverlay runs a test on overlays of one to three hops, with committees of even and uneven sizes.
func eachOverlay(test func(l *overlay.Layout, routers []*route.Router)) {
	for _, shape := range [][3]int{{5, 5, 1}, {60, 6, 1}, {63, 6, 1}, {103, 5, 2}, {150, 4, 3}} {
		l := rulestest.New(shape[0], func(s *roster.Sizes) { s.CommitteeSize, s.Hops, s.Links, s.Paths = shape[1], shape[2], 1, 2 }).Layout
		var routers []*route.Router
		for _, id := range l.Roster.IDs() {
			routers = append(routers, route.NewRouter(l, id))
		}
		test(l, routers)
	}
}

func nobody(roster.ID) bool    { return false }
func everybody(roster.ID) bool { return true }

// walk returns the peers that carry a message, without its two ends.
func walk(t *testing.T, routers []*route.Router, m wire.Message, heard func(roster.ID) bool) (carriers []roster.ID) {
	t.Helper()
	for at := m.Origin; at != m.To; {
		next := routers[at].Next(m, heard)
		if !routers[at].IsNeighbour(next) || !routers[next].Admits(at, m) || len(carriers) > 10 {
			t.Fatalf("among %d peers, %+v is stuck from %d to %d, after %v", len(routers), m, at, next, carriers)
		}
		if at = next; at != m.To {
			carriers = append(carriers, at)
		}
	}
	return carriers
}

func TestPathsArriveShareNoPeerAndLeadBackTheSameWay(t *testing.T) {
	eachOverlay(func(l *overlay.Layout, routers []*route.Router) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 300 {
			from, to := roster.ID(random.IntN(len(routers))), roster.ID(random.IntN(len(routers)))
			carried := map[roster.ID]int{}
			for path := range l.Paths() {
				m := wire.Message{}.Along(path, from, to)
				there, back := walk(t, routers, m, nobody), walk(t, routers, m.Along(path, to, from), nobody)
				if slices.Reverse(back); !slices.Equal(there, back) || len(there) > l.Hops()+1 {
					t.Fatalf("%+v goes by %v, and back by %v", m, there, back)
				}
				if short := walk(t, routers, m, everybody); routers[from].IsNeighbour(to) && len(short) > 0 {
					t.Fatalf("%+v is for a neighbour, but goes by %v", m, short)
				}
				for _, id := range there {
					if carried[id]++; carried[id] > len(routers[id].Serves) {
						t.Fatalf("peer %d is on %d paths from %d to %d", id, carried[id], from, to)
					}
				}
			}
		}
	})
}

func TestADetourLeadsBackTheSameWayAndIsOnlyForProbes(t *testing.T) {
	eachOverlay(func(l *overlay.Layout, routers []*route.Router) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 300 {
			holder, path := roster.ID(random.IntN(len(routers))), random.IntN(l.Paths())
			via := routers[holder].Neighbours[random.IntN(len(routers[holder].Neighbours))]
			probe := wire.Message{Kind: wire.Ask}.Along(path, holder, l.At(random.IntN(l.Committees()), path)).Through(via)
			if way := route.Way(nil, l, probe); slices.Contains(way[1:], holder) || probe.To == via {
				continue // No detour passes one of its ends twice.
			}
			missing := wire.Message{Kind: wire.Receipt}.Along(path, probe.To, holder).Through(via)
			there, back := route.Way(nil, l, probe), route.Way(nil, l, missing)
			if slices.Reverse(back); !slices.Equal(there, back) || there[1] != via {
				t.Fatalf("%+v goes by %v, and back by %v", probe, there, back)
			}
			if !routers[via].IsMate(probe.To) {
				walk(t, routers, probe, nobody)
				walk(t, routers, missing, nobody)
			}
			if routers[via].IsNeighbour(probe.To) && len(walk(t, routers, probe, everybody))+len(walk(t, routers, missing, everybody)) != 2 {
				t.Fatalf("%+v is for a neighbour of its via, but takes the path", probe)
			}
			if probe.Kind = wire.Proof; routers[via].Admits(holder, probe) {
				t.Fatalf("%+v is admitted", probe)
			}
		}
	})
}

func TestNobodyOffAPathCanPutAMessageOnIt(t *testing.T) {
	eachOverlay(func(l *overlay.Layout, routers []*route.Router) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 20 {
			m := wire.Message{}.Along(random.IntN(l.Paths()), roster.ID(random.IntN(len(routers))), roster.ID(random.IntN(len(routers))))
			if m.Origin == m.To {
				continue
			}
			onPath := append(walk(t, routers, m, nobody), m.Origin)
			for self, r := range routers {
				for _, liar := range r.Neighbours {
					if !slices.Contains(onPath, liar) && r.Admits(liar, m) {
						t.Fatalf("%d takes %+v from %d, though it goes by %v", self, m, liar, onPath)
					}
				}
			}
		}
	})
}

func TestAWayThatDoesNotExist(t *testing.T) {
	eachOverlay(func(l *overlay.Layout, routers []*route.Router) {
		stranger, m := roster.ID(len(routers)), wire.Message{}
		for _, m := range []wire.Message{m.Along(l.Paths(), 1, 0), m.Along(0, stranger, 0), m.Along(0, 1, stranger)} {
			if routers[0].Admits(m.Origin, m) {
				t.Errorf("%+v is admitted", m)
			}
		}
		if route.NewRouter(l, stranger) != nil || routers[0].IsMate(stranger) || routers[0].IsMate(0) {
			t.Error("a stranger has a place, or a peer is its own mate")
		}
	})
}

func TestAPushReachesEveryPeerOnce(t *testing.T) {
	eachOverlay(func(l *overlay.Layout, routers []*route.Router) {
		for root := range l.Committees() {
			reached := l.Members(root)
			for i := 0; i < len(reached) && len(reached) <= len(routers); i++ {
				for _, child := range routers[reached[i]].Children(root) {
					if reached = append(reached, child); !routers[reached[i]].IsNeighbour(child) {
						t.Fatalf("%d has no link to its child %d", reached[i], child)
					}
				}
			}
			if slices.Sort(reached); !slices.Equal(reached, l.Roster.IDs()) {
				t.Fatalf("among %d peers, from committee %d, it reaches %v", len(routers), root, reached)
			}
		}
	})
}
