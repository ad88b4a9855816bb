package overlay

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// leastRing is the fewest ring neighbours on each side. The ring's order is the
// same in every roster version, so a peer that slept through a change still has
// someone to learn it from.
const leastRing = 3

// Toward returns the next committee on the way from one to another. Committees
// are numbers of `hops` digits, and a step corrects one. Digits that go down are
// corrected first, so that the way never passes a number that has no committee.
// Those that go up are corrected in the opposite order, so that the way back is the
// same: a reply meets no liar that the message did not.
func (l *Layout) Toward(from, to int) int {
	next, radix, unit := to, uint32(l.radix), 1
	for a, b := uint32(from), uint32(to); a != b; a, b, unit = a/radix, b/radix, unit*l.radix {
		switch rise := int(b%radix) - int(a%radix); {
		case rise < 0:
			return from + rise*unit
		case rise > 0:
			next = from + rise*unit
		}
	}
	return next
}

// Stage orders the steps between adjacent committees, from 0. Each step of a path has a higher one than the last.
func (l *Layout) Stage(from, to int) int {
	digit := 0
	for a, b := from/l.radix, to/l.radix; a != b; a, b = a/l.radix, b/l.radix {
		digit++
	}
	if to < from {
		return digit
	}
	return 2*(l.hops-1) - digit
}

// Before returns the last committee but one on the way from one to another.
func (l *Layout) Before(from, to int) int {
	for next := l.Toward(from, to); next != to; next = l.Toward(from, to) {
		from = next
	}
	return from
}

// Adjacent returns the committees that are one step from this one.
func (l *Layout) Adjacent(committee int) []int {
	var adjacent []int
	for unit, i := 1, 0; i < l.hops; unit, i = unit*l.radix, i+1 {
		for digit := range l.radix {
			if c := committee + (digit-committee/unit%l.radix)*unit; c != committee && c < l.committees {
				adjacent = append(adjacent, c)
			}
		}
	}
	return adjacent
}

// Neighbours returns, in ascending order, the peers that one links to: its
// committee, its paths' members in adjacent committees, and its part of the ring.
func (l *Layout) Neighbours(id roster.ID) []roster.ID {
	if _, ok := l.Place(id); !ok {
		return nil
	}
	neighbours := append(l.seatedBeside(id), l.ring(id)...)
	slices.Sort(neighbours)
	return slices.DeleteFunc(slices.Compact(neighbours), func(n roster.ID) bool { return n == id })
}

// seatedBeside returns a peer's committee, itself included, and its paths' members in adjacent committees. Some may be there twice.
func (l *Layout) seatedBeside(id roster.ID) []roster.ID {
	place, _ := l.Place(id)
	beside := l.Members(place.Committee)
	for path := range l.Paths() {
		if l.At(place.Committee, path) == id {
			for _, c := range l.Adjacent(place.Committee) {
				beside = append(beside, l.At(c, path))
			}
		}
	}
	return beside
}

// Meshed says whether the network is so small that every peer links to every other.
func (l *Layout) Meshed() bool { return len(l.order)-1 <= l.leastLinks }

// ring tops a small network's links up to the roster's least: with fewer, silent
// liars would be most of too many peers' neighbours.
func (l *Layout) ring(id roster.ID) []roster.ID {
	n := len(l.order)
	if l.Meshed() {
		return l.order
	}
	ring, reach := l.circle(), l.reach()
	at := slices.Index(ring, id)
	near := make([]roster.ID, 0, 2*reach)
	for d := 1; d <= reach; d++ {
		near = append(near, ring[(at+d)%n], ring[(at+n-d%n)%n])
	}
	return near
}

// leastReach returns the fewest ring neighbours on each side that give every peer the roster's least links.
func (l *Layout) leastReach() int {
	reach, ring, n := leastRing, l.circle(), len(l.order)
	short := make([]bool, l.committees)
	for c := range short {
		short[c] = l.Size(c)-1+len(l.Adjacent(c)) < l.leastLinks
	}
	for at, id := range ring {
		if place, _ := l.Place(id); !short[place.Committee] {
			continue
		}
		linked := map[roster.ID]bool{}
		for _, other := range l.seatedBeside(id) {
			linked[other] = true
		}
		for d := 1; len(linked)-1 < l.leastLinks; d++ {
			linked[ring[(at+d)%n]], linked[ring[(at+n-d)%n]] = true, true
			reach = max(reach, d)
		}
	}
	return reach
}
