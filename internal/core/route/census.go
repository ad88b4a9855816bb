package route

import (
	"encoding/binary"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxCensusBytes is what is kept of a neighbour's census. It has room for a row of 4,000 committees.
const maxCensusBytes = 4 << 10

// Census is a peer's count of those on its side of any cut. Its own neighbours are no fair sample, since
// the roster shows who they are. Heartbeats carry the count, which is added up one digit of a committee's number at a time.
//
// Invariant: once heartbeats have had their time, and where nobody lies, nobody is counted twice or from beyond a cut. So only one side
// has a majority. Liars can raise a count, but lower it only where they are on every path between two committees.
type Census struct {
	// Minority says that it has found no more than half of those that the layout counts.
	Minority bool

	router *Router
	// totals is what every neighbour is told: the roster's version, and for each digit, how many it has found in its block of committees.
	// Mates are told rows as well: for each digit, the same of each block beside it.
	totals, rows []byte
}

// Census returns the count that heartbeats now give. Where all are neighbours, none is needed.
func (ls *Links) Census(now time.Duration, r *Router) Census {
	if r == nil || r.layout.Meshed() {
		return Census{}
	}
	layout := r.layout
	c := Census{router: r, totals: binary.AppendUvarint(nil, layout.Roster.Version)}
	found, matesRows := 1, make([]*wire.Reader, 0, len(r.Mates))
	for _, id := range r.Mates {
		if ls.Heard(now, id) {
			if found++; ls.counts(id, layout.Roster.Version) {
				matesRows = append(matesRows, ls.censusFrom(id, layout.Hops()))
			}
		}
	}
	for hop := range layout.Hops() {
		c.totals = wire.AppendInt(c.totals, found)
		row, most := layout.Row(r.Place.Committee, hop)
		total := 0
		for _, committee := range row {
			there := 0
			switch id := layout.At(committee, r.Place.Seat); {
			case committee == r.Place.Committee:
				there = found
			case !ls.Heard(now, id):
			case ls.counts(id, layout.Roster.Version):
				there = ls.censusFrom(id, hop).Int()
			default: // Clocks differ, so it may be under another version. That must not stop a jury.
				there = most
			}
			c.rows = wire.AppendInt(c.rows, there)
			for _, mate := range matesRows {
				there = max(there, mate.Int())
			}
			total += min(there, most)
		}
		found = total
	}
	c.Minority = 2*found <= layout.Counted()
	return c
}

// counts says whether a neighbour's last heartbeat had a census under a version.
func (ls *Links) counts(id roster.ID, version uint64) bool {
	return wire.NewReader(ls.links[id].census).Uint64() == version
}

// censusFrom reads that from after so many of its totals.
func (ls *Links) censusFrom(id roster.ID, skip int) *wire.Reader {
	in := wire.NewReader(ls.links[id].census)
	for range 1 + skip {
		in.Uint64()
	}
	return in
}

// appendFor adds what a heartbeat tells a neighbour.
func (c Census) appendFor(b []byte, id roster.ID) []byte {
	if b = append(b, c.totals...); c.router != nil && c.router.IsMate(id) {
		b = append(b, c.rows...)
	}
	return b
}
