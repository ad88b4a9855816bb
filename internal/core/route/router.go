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
// A detour leaves the holder's committee out: it goes from the holder to a neighbour
// in another, and takes the path from there. Only probes, asks, questions and what answers them may take one.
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

// ends returns the peers between whose committees a message takes its path. It returns false if its kind may not take its way.
func ends(m wire.Message) (first, last roster.ID, allowed bool) {
	switch {
	case !m.Detoured:
		return m.Origin, m.To, true
	case returns(m.Kind):
		return m.Origin, m.Via, true
	}
	return m.Via, m.To, m.Kind.In(wire.Ask, wire.Question)
}

// returns says whether a kind takes a detour backwards, with its via last.
func returns(kind wire.Kind) bool { return kind.In(wire.Receipt, wire.Answer) }

// Way appends the peers that a message passes, its origin first. It adds none if there is no such way.
func Way(hops []roster.ID, l *overlay.Layout, m wire.Message) []roster.ID {
	first, last, allowed := ends(m)
	from, known := l.Place(first)
	to, alsoKnown := l.Place(last)
	if !allowed || !known || !alsoKnown || m.Path >= l.Paths() {
		return hops
	}
	hops = append(hops, m.Origin, first, l.At(from.Committee, m.Path))
	for c := from.Committee; c != to.Committee; {
		c = l.Toward(c, to.Committee)
		hops = append(hops, l.At(c, m.Path))
	}
	return slices.Compact(append(hops, last, m.To))
}

// Lane returns which share of a link's queue a routed message takes: that of the seat where it began.
// Past its via, a detour has a share for the via's seat instead. A via can make up origins, and must crowd out nobody by that.
func (r *Router) Lane(from roster.ID, m wire.Message) int {
	if m.Detoured && !returns(m.Kind) && from != m.Via {
		return r.layout.Paths() + r.layout.PlaceOf(m.Via).Seat
	}
	return r.layout.PlaceOf(m.Origin).Seat
}

// Admits says whether a routed message could honestly have come from a neighbour.
func (r *Router) Admits(from roster.ID, m wire.Message) bool {
	var space [12]roster.ID
	hops := Way(space[:0], r.layout, m)
	if first, last, _ := ends(m); len(hops) > 0 && from == first && last == r.self {
		return true
	}
	at := slices.Index(hops, r.self)
	return at > 0 && hops[at-1] == from
}

// Unchecked says whether a peer passes a proof on without verifying it: it is the first carrier on the prover's own path.
// So a forgery gets one hop further, in the name of one of the few provers who have that carrier.
func (r *Router) Unchecked(by roster.ID, m wire.Message) bool {
	if !m.Routed || m.Kind != wire.Proof && m.Kind != wire.Recount {
		return false
	}
	var space [12]roster.ID
	return r.layout.PlaceOf(m.Origin).Seat == m.Path && slices.Index(Way(space[:0], r.layout, m), by) == 1
}

// Next returns the neighbour to which this peer gives a routed message: itself, if it is for
// itself. One end of a path skips it if the other is its neighbour, as most are in a small network.
func (r *Router) Next(m wire.Message, heard func(roster.ID) bool) roster.ID {
	first, last, _ := ends(m)
	switch {
	case m.To == r.self, last == r.self:
		return m.To
	case m.Origin == r.self && first != r.self:
		return first
	case first == r.self && r.IsNeighbour(last) && heard(last):
		return last
	}
	to, known := r.layout.Place(last)
	switch {
	case !known || m.Path >= r.layout.Paths():
		return m.To
	case !slices.Contains(r.Serves, m.Path):
		return r.layout.At(r.Place.Committee, m.Path)
	case to.Committee == r.Place.Committee:
		return last
	}
	return r.layout.At(r.layout.Toward(r.Place.Committee, to.Committee), m.Path)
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
