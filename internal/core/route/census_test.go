package route_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// majorities has heartbeats pass within each side of a cut, and returns how many on each find a majority.
func majorities(routers []*route.Router, hops int, first func(roster.ID) bool) (found map[bool]int) {
	links := make([]*route.Links, len(routers))
	for id, r := range routers {
		links[id] = route.NewLinks()
		for _, neighbour := range r.Neighbours {
			if first(neighbour) == first(roster.ID(id)) {
				links[id].Up(neighbour)
			}
		}
	}
	for round := range 3 + 2*hops {
		now := time.Duration(round) * params.Heartbeat
		found = map[bool]int{}
		for id, r := range routers {
			if links[id].Count = links[id].Census(now, r, true, false); !links[id].Count.Minority {
				found[first(roster.ID(id))]++
			}
		}
		for id := range routers {
			links[id].Flush(clock.Time{Mono: now}, wire.Period{}, func(to roster.ID, frame []byte) {
				_ = wire.Each(frame, func(m wire.Message) { _ = links[to].Hear(now, roster.ID(id), m) })
			})
		}
	}
	return found
}

// The cuts keep committees whole, or seats, and so leave each peer as many of its neighbours as any can.
func TestOnlyOneSideOfACutFindsAMajority(t *testing.T) {
	eachOverlay(func(l *overlay.Layout, routers []*route.Router) {
		if l.Meshed() {
			return
		}
		for at := range max(l.Committees(), l.Paths()) + 1 {
			for _, bySeat := range []bool{false, true} {
				found := majorities(routers, l.Hops(), func(id roster.ID) bool {
					place, _ := l.Place(id)
					return bySeat && place.Seat < at || !bySeat && place.Committee < at
				})
				if found[true] > 0 && found[false] > 0 || at == 0 && found[false] != len(routers) {
					t.Errorf("of %d peers, cut at %d (by seat: %v), a majority is found by %v", len(routers), at, bySeat, found)
				}
			}
		}
	})
}

// That is as many as promise 1 allows to be out. With two hops, the last block of committees is not full.
func TestNearlyAllFindAMajorityWhile38PercentAreOut(t *testing.T) {
	for _, shape := range [][2]int{{70, 1}, {200, 1}, {1000, 1}, {1150, 2}, {1200, 3}} {
		n, hops := shape[0], shape[1]
		l := rulestest.New(n, func(s *roster.Sizes) { s.Hops = hops }).Layout
		var routers []*route.Router
		for _, id := range l.Roster.IDs() {
			routers = append(routers, route.NewRouter(l, id))
		}
		places, up := rand.New(rand.NewPCG(1, 2)).Perm(n), n*62/100
		found := majorities(routers, hops, func(id roster.ID) bool { return places[id] < up })
		if 100*found[true] < 99*up || found[false] > 0 {
			t.Errorf("with %d of %d peers on the first side, a majority is found by %v", up, n, found)
		}
	}
}

// A neighbour's clock may have put it under another roster version.
func TestNeighboursThatGiveNoCensusLeaveNoPeerInAMinority(t *testing.T) {
	r := route.NewRouter(rulestest.New(200).Layout, 0)
	links := route.NewLinks()
	for _, id := range r.Neighbours {
		links.Up(id)
		_ = links.Hear(0, id, wire.Message{Kind: wire.Heartbeat, Body: []byte{1, 1, 0, 0}})
	}
	if links.Census(0, r, true, false).Minority {
		t.Error("it hears them all, and is in a minority")
	}
}

// Two pairs of committees have no seat up in common, and so no path between them. Only a third are down.
func TestAllFindAMajorityThoughSomeCommitteesShareNoPath(t *testing.T) {
	l := rulestest.New(84).Layout
	found := majorities(routersOf(l), 1, func(id roster.ID) bool {
		place, _ := l.Place(id)
		return place.Committee >= 4 || place.Committee < 2 == (place.Seat < 7)
	})
	if found[true] != 56 {
		t.Errorf("of the 56 that are up, %d find a majority", found[true])
	}
}

// With two hops the committees make no full square, and all must count alike.
func TestTheLastCommitteesCountToo(t *testing.T) {
	l := rulestest.New(70, func(s *roster.Sizes) { s.Hops = 2 }).Layout
	found := majorities(routersOf(l), 2, func(id roster.ID) bool {
		place, _ := l.Place(id)
		return place.Committee >= 3 || place.Seat%2 == 0
	})
	if found[true] != 49 {
		t.Errorf("of the 49 that are up, %d find a majority", found[true])
	}
}

// Only the first 64 committees are counted, and the others hear of them.
func TestALargeNetworkCountsASample(t *testing.T) {
	l := rulestest.New(900, func(s *roster.Sizes) { s.CommitteeSize, s.Paths, s.Hops, s.Links = 9, 9, 3, 20 }).Layout
	places := rand.New(rand.NewPCG(1, 2)).Perm(900)
	if found := majorities(routersOf(l), 3, func(id roster.ID) bool { return places[id] < 558 }); found[true] < 553 || found[false] > 0 {
		t.Errorf("with 558 of 900 peers on the first side, a majority is found by %v", found)
	}
}

func routersOf(l *overlay.Layout) (routers []*route.Router) {
	for _, id := range l.Roster.IDs() {
		routers = append(routers, route.NewRouter(l, id))
	}
	return routers
}

// At a version's start most neighbours' figures are still of the one before. That says nothing new of who is sure.
func TestFewStaySureWhileMostNeighboursAreUnderAnotherVersion(t *testing.T) {
	r := route.NewRouter(rulestest.New(200).Layout, 0)
	links := route.NewLinks()
	for _, version := range []byte{1, 2} {
		for _, id := range r.Neighbours {
			if version == 1 {
				links.Up(id)
			}
			_ = links.Hear(0, id, wire.Message{Kind: wire.Heartbeat, Body: []byte{1, 1, 0, 0, 2, version}})
		}
		if links.Count = links.Census(0, r, false, false); !links.Count.FewAreSure {
			t.Errorf("its neighbours are under version %d, and none is sure, but it finds that most are", version)
		}
	}
}
