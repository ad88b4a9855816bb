package route

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Router is one peer's part in the paths of one roster version.
//
// A path is a seat number. A routed message goes from its origin to the member in
// that seat of its own committee, then from committee to committee in that seat, and
// last to the peer that it is for. Different paths share no peer on the way, so a
// message that is sent on several is lost only if each has a liar on it.
//
// Routed messages are not signed. A peer takes one only from the neighbour that comes
// before it on the way, so a message is its origin's, or there is a liar on its path.
type Router struct {
	layout *overlay.Layout
	self   roster.ID
	// Neighbours is the peers that it links to under this version, ascending. Mates is the rest of its committee.
	Neighbours, Mates []roster.ID
	Place             overlay.Place
	// Serves is its seat, and another if its committee is one short.
	Serves []int
}

// NewRouter returns nil if the peer is not on the roster.
func NewRouter(l *overlay.Layout, self roster.ID) *Router {
	place, seated := l.Place(self)
	if !seated {
		return nil
	}
	r := &Router{layout: l, self: self, Place: place, Neighbours: l.Neighbours(self)}
	r.Mates = slices.Delete(l.Members(place.Committee), place.Seat, place.Seat+1)
	for path := range l.Paths() {
		if l.At(place.Committee, path) == self {
			r.Serves = append(r.Serves, path)
		}
	}
	return r
}

// IsNeighbour says whether a peer is one.
func (r *Router) IsNeighbour(id roster.ID) bool {
	_, found := slices.BinarySearch(r.Neighbours, id)
	return found
}

// IsMate says whether a peer is another member of this one's committee.
func (r *Router) IsMate(id roster.ID) bool {
	place, seated := r.layout.Place(id)
	return seated && id != r.self && place.Committee == r.Place.Committee
}

// way appends the peers that a message passes, its origin first. It adds none if there is no such way.
func (r *Router) way(hops []roster.ID, m wire.Message) []roster.ID {
	from, known := r.layout.Place(m.Origin)
	to, alsoKnown := r.layout.Place(m.To)
	if !known || !alsoKnown || m.Path >= r.layout.Paths() {
		return hops
	}
	hops = append(hops, m.Origin, r.layout.At(from.Committee, m.Path))
	for c := from.Committee; c != to.Committee; {
		c = r.layout.Toward(c, to.Committee)
		hops = append(hops, r.layout.At(c, m.Path))
	}
	return slices.Compact(append(hops, m.To))
}

// Admits says whether a routed message could honestly have come from a neighbour.
func (r *Router) Admits(from roster.ID, m wire.Message) bool {
	var space [10]roster.ID
	hops := r.way(space[:0], m)
	if len(hops) > 0 && from == m.Origin && m.To == r.self {
		return true
	}
	at := slices.Index(hops, r.self)
	return at > 0 && hops[at-1] == from
}

// Next returns the neighbour to which this peer gives a routed message: itself, if it is for
// itself. An origin skips the path if it is a neighbour of the path's end, as most are in a small network.
func (r *Router) Next(m wire.Message, heard func(roster.ID) bool) roster.ID {
	if m.To == r.self {
		return r.self
	}
	if m.Origin == r.self && r.IsNeighbour(m.To) && heard(m.To) {
		return m.To
	}
	var space [10]roster.ID
	hops := r.way(space[:0], m)
	if at := slices.Index(hops, r.self); at >= 0 {
		return hops[at+1]
	}
	return m.To
}

// Children returns the peers to which this one pushes something that spreads from
// a root committee along every path. Nobody is the child of two.
func (r *Router) Children(root int) (children []roster.ID) {
	for _, c := range r.layout.Adjacent(r.Place.Committee) {
		if c == root || r.layout.Before(root, c) != r.Place.Committee {
			continue
		}
		for _, path := range r.Serves {
			if path < r.layout.Size(c) {
				children = append(children, r.layout.At(c, path))
			}
		}
	}
	return children
}
