// Package overlay works out, from a roster alone, who sits in which committee,
// who links to whom, and which way a lane runs.
//
// Nobody picks a place or a neighbour. Between two committees there is a lane
// for each seat, and lanes share no peer except where a committee is one short.
package overlay

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"weak"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Place is a peer's committee, and its seat there.
type Place struct{ Committee, Seat int }

// Layout is the overlay of one roster version. It never changes.
type Layout struct {
	Roster *roster.Roster

	order      []roster.ID // shuffled; position p is seat p/committees of committee p%committees
	position   []int32     // by id; -1 if absent
	committees int
	hops       int
	radix      int
	leastLinks int
	circle     func() []roster.ID // the ring's order
	counting   []int              // nil for all
}

// New lays out a roster.
func New(g *genesis.Genesis, network [32]byte, r *roster.Roster) *Layout {
	l := &Layout{
		Roster: r, order: shuffle(append([]byte("tallyfold/v1/layout\x00"), r.Seed...), r.IDs()),
		position:   slices.Repeat([]int32{-1}, int(r.NextID)),
		committees: max(1, r.Len()/g.CommitteeSize), hops: g.Hops, radix: 1,
		leastLinks: g.Links,
	}
	l.circle = untilCollected(func() []roster.ID {
		return shuffle(append([]byte("tallyfold/v1/ring\x00"), network[:]...), r.IDs())
	})
	for p, id := range l.order {
		l.position[id] = int32(p)
	}
	for pow(l.radix, l.hops) < l.committees {
		l.radix++
	}
	return l
}

// untilCollected remembers a result until the next collection. A node needs the ring once, and a simulator for each peer.
func untilCollected(build func() []roster.ID) func() []roster.ID {
	var mu sync.Mutex
	var kept weak.Pointer[[]roster.ID]
	return func() []roster.ID {
		mu.Lock()
		defer mu.Unlock()
		ids := kept.Value()
		if ids == nil {
			ids = new(build())
			kept = weak.Make(ids)
		}
		return *ids
	}
}

// shuffle orders ids by their hashes under a seed.
func shuffle(seed []byte, ids []roster.ID) []roster.ID {
	input := append(slices.Clip(seed), 0, 0, 0, 0)
	rank := func(id roster.ID) uint64 {
		binary.BigEndian.PutUint32(input[len(seed):], uint32(id))
		sum := sha256.Sum256(input)
		return binary.BigEndian.Uint64(sum[:])
	}
	// Whole ranks would take twice the memory, and halves seldom tie.
	type ranked struct {
		half uint32
		id   roster.ID
	}
	ranks := make([]ranked, len(ids))
	for i, id := range ids {
		ranks[i] = ranked{uint32(rank(id) >> 32), id}
	}
	slices.SortFunc(ranks, func(a, b ranked) int {
		if a.half != b.half {
			return cmp.Compare(a.half, b.half)
		}
		return cmp.Or(cmp.Compare(rank(a.id), rank(b.id)), cmp.Compare(a.id, b.id))
	})
	order := make([]roster.ID, len(ids))
	for i, r := range ranks {
		order[i] = r.id
	}
	return order
}

func pow(base, exponent int) int {
	p := 1
	for range exponent {
		p *= base
	}
	return p
}

// Committees returns how many there are.
func (l *Layout) Committees() int { return l.committees }

// Narrow returns the same layout with items drawn among only some committees.
// It is how a slice of a large network is simulated; no node uses it.
func (l Layout) Narrow(committees []int) *Layout {
	l.counting = committees
	return &l
}

// Counting returns how many committees items are drawn among.
func (l *Layout) Counting() int { return cmp.Or(len(l.counting), l.committees) }

// Counter returns the i'th of those.
func (l *Layout) Counter(i int) int {
	if l.counting != nil {
		return l.counting[i]
	}
	return i
}

// Hops returns the most steps from one committee to another.
func (l *Layout) Hops() int { return l.hops }

// Lanes returns how many join any two committees: the size of the largest.
func (l *Layout) Lanes() int { return l.Size(0) }

// Size returns a committee's number of members. Sizes differ by one at most.
func (l *Layout) Size(committee int) int {
	return (len(l.order) - committee + l.committees - 1) / l.committees
}

// Majority returns how many members are more than half of a committee.
func (l *Layout) Majority(committee int) int { return l.Size(committee)/2 + 1 }

// Members returns a committee in the order of its seats.
func (l *Layout) Members(committee int) []roster.ID {
	members := make([]roster.ID, l.Size(committee))
	for seat := range members {
		members[seat] = l.At(committee, seat)
	}
	return members
}

// At returns the member of a committee that serves a lane: the one in that
// seat, or a stand-in if the committee is a seat short.
func (l *Layout) At(committee, lane int) roster.ID {
	if size := l.Size(committee); lane >= size {
		lane = committee % size
	}
	return l.order[lane*l.committees+committee]
}

// Place returns where a peer sits, if it is on the roster.
func (l *Layout) Place(id roster.ID) (Place, bool) {
	if int64(id) >= int64(len(l.position)) || l.position[id] < 0 {
		return Place{}, false
	}
	p := int(l.position[id])
	return Place{p % l.committees, p / l.committees}, true
}
