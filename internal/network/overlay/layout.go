// Package overlay works out, from a roster alone, who sits in which committee,
// who links to whom, and which way a path runs.
//
// Nobody picks a place or a neighbour. Between two committees there is a path
// for each seat, and paths share no peer except where a committee is one short.
package overlay

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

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
	paths      int
	hops       int
	radix      int
	leastLinks int
	circle     func() []roster.ID // the ring's order
	reach      func() int         // how many ring neighbours a peer has on each side
}

// New lays out a roster whose Sizes are valid.
func New(network [32]byte, r *roster.Roster) *Layout {
	l := &Layout{
		Roster: r, order: shuffle(append([]byte("tallyfold/v1/layout\x00"), r.Seed...), r.IDs()),
		position:   slices.Repeat([]int32{-1}, int(r.NextID)),
		committees: max(1, r.Len()/r.Sizes.CommitteeSize), hops: r.Sizes.Hops, radix: 1,
		leastLinks: r.Sizes.Links,
	}
	l.circle = sync.OnceValue(func() []roster.ID {
		return shuffle(append([]byte("tallyfold/v1/ring\x00"), network[:]...), r.IDs())
	})
	l.paths = l.Size(0)
	l.reach = sync.OnceValue(l.leastReach)
	for p, id := range l.order {
		l.position[id] = int32(p)
	}
	for pow(l.radix, l.hops) < l.committees {
		l.radix++
	}
	return l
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

// Hops returns the most steps from one committee to another.
func (l *Layout) Hops() int { return l.hops }

// Paths returns how many join any two committees: the size of the largest.
func (l *Layout) Paths() int { return l.paths }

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

// At returns the member of a committee that serves a path: the one in that
// seat, or a stand-in if the committee is a seat short.
func (l *Layout) At(committee, path int) roster.ID {
	if path*l.committees+committee >= len(l.order) {
		path = committee % l.Size(committee)
	}
	return l.order[path*l.committees+committee]
}

// Place returns where a peer sits, if it is on the roster.
func (l *Layout) Place(id roster.ID) (Place, bool) {
	if int64(id) >= int64(len(l.position)) || l.position[id] < 0 {
		return Place{}, false
	}
	p := int(l.position[id])
	return Place{p % l.committees, p / l.committees}, true
}

// PlaceOf is Place for a peer that is known to be on the roster. Any other gets the zero value.
func (l *Layout) PlaceOf(id roster.ID) Place {
	place, _ := l.Place(id)
	return place
}
