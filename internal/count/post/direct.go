package post

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// A small network has so few lanes that liars can sit on all of those between two
// committees. But there most peers are neighbours, and a link has nobody on it.

// end returns the one peer that an address names on a lane.
func (r *Router) end(to Address, lane int) roster.ID {
	if to.to >= toSeat {
		lane = int(to.to - toSeat)
	}
	return r.At(to.committee, lane)
}

// Near says whether a lane ends at a neighbour that is answering.
func (r *Router) Near(to Address, lane int) bool {
	return to.to != toAll && r.office.Heard(r.end(to, lane))
}

// SendDirect is Send, but goes straight to the end of each lane that is Near.
func (r *Router) SendDirect(to Address, k wire.Kind, h Haste, lanes ...int) {
	near := func(lane int) bool { return r.Near(to, lane) }
	if !slices.ContainsFunc(lanes, near) {
		r.Send(to, k, h, lanes...)
		return
	}
	p := r.wrap(to, k, h)
	for _, lane := range lanes {
		if p.Lane = uint32(lane); near(lane) {
			r.office.Send(r.end(to, lane), wire.Encode(&wire.Message_Parcel{Parcel: p}), h)
		} else {
			r.start(p, h)
		}
	}
}

// TakeDirect delivers a parcel that has come straight from its origin to its end, and says whether it did.
func (r *Router) TakeDirect(from roster.ID, p *wire.Parcel) bool {
	if _, ok := r.Place(from); !ok || roster.ID(p.Origin) != from || p.Lane >= uint32(r.Lanes()) || int(p.Committee) != r.Home.Committee {
		return false
	}
	f := Flow{Origin: from, Lane: int(p.Lane), Direct: true}
	ours := p.To == toSeat+uint32(r.Home.Seat) || p.To == toLane && r.At(r.Home.Committee, f.Lane) == r.Self
	if !ours || r.closed[f] || !r.meter.Allow(r.office.Now(), Flow{Origin: from, Direct: true}, len(p.Message)+WrappingBytes) {
		return false
	}
	r.delivered = append(r.delivered, Delivery{f, p.Message})
	return true
}
