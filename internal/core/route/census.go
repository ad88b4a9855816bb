package route

import (
	"encoding/binary"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxCountBytes is what is kept of a neighbour's count. It has room for a row of 4,000 committees.
const maxCountBytes = 4 << 10

// Census is a peer's count of those on its side of any cut. Its own neighbours are no fair sample of them.
// Heartbeats carry the count, which is added up one digit of a committee's number at a time.
//
// Invariant: once heartbeats have had their time, and where nobody lies, nobody is counted twice or from beyond a cut. So only one side
// has a majority. Liars can raise a count, but lower it only where they are on every path between two committees.
type Census struct {
	// Minority says that it has found no more than half of the network.
	Minority bool
	// FewAreSure says the same of those that are sure to have lost nothing. It matters only until the peer has caught up.
	FewAreSure bool

	router *Router
	unsure bool
	counts [2]figures
}

// What a census counts.
const (
	present = iota
	sure
)

// figures is what heartbeats say of one count. totals is for every neighbour: the roster's version, and for each digit, how many the peer
// has found in its block of committees. Mates are told rows as well: for each digit, the same of each block in the row.
type figures struct{ totals, rows []byte }

// Census returns what heartbeats now show. The peer is sure if it has caught up, or has never run before.
func (ls *Links) Census(now time.Duration, r *Router, caughtUp, firstStart bool) Census {
	if r == nil {
		return Census{}
	}
	c := Census{router: r, unsure: !caughtUp && !firstStart}
	if r.layout.Meshed() { // To be connected is then to have a majority.
		c.FewAreSure = 2*ls.among(now, c, r.Neighbours, sure) <= r.layout.Roster.Len()
		return c
	}
	if c.counts[present], c.Minority = ls.count(now, c, present); !caughtUp {
		c.counts[sure], c.FewAreSure = ls.count(now, c, sure)
	}
	return c
}

// among counts some neighbours, and the peer itself.
func (ls *Links) among(now time.Duration, c Census, neighbours []roster.ID, what int) (found int) {
	if what == present || !c.unsure {
		found++
	}
	for _, id := range neighbours {
		if ls.Heard(now, id) && (what == present || !ls.links[id].unsure) {
			found++
		}
	}
	return found
}

func (ls *Links) count(now time.Duration, c Census, what int) (own figures, minority bool) {
	layout, place := c.router.layout, c.router.Place
	// told reads a neighbour's count from after so many of its totals. It is nil if that has none under this version.
	told := func(id roster.ID, skip int) *wire.Reader {
		in := wire.NewReader(ls.links[id].counts[what])
		if in.Uint64() != layout.Roster.Version {
			return nil
		}
		for range skip {
			in.Uint64()
		}
		return in
	}
	var matesRows []*wire.Reader
	for _, id := range c.router.Mates {
		if ls.Heard(now, id) && told(id, 0) != nil {
			matesRows = append(matesRows, told(id, layout.Hops()))
		}
	}
	own.totals = binary.AppendUvarint(nil, layout.Roster.Version)
	found := ls.among(now, c, c.router.Mates, what)
	for digit := range layout.Hops() {
		own.totals = wire.AppendInt(own.totals, found)
		row, most := layout.Row(place.Committee, digit)
		total := 0
		for _, committee := range row {
			there := 0
			switch id := layout.At(committee, place.Seat); {
			case committee == place.Committee:
				there = found
			case !ls.Heard(now, id):
			case told(id, 0) == nil: // It has caught up, or its clock has put it under another version. Neither must hold this peer up.
				there = most
			default:
				there = told(id, digit).Int()
			}
			own.rows = wire.AppendInt(own.rows, min(there, most))
			for _, mate := range matesRows {
				there = max(there, mate.Int())
			}
			total += min(there, most)
		}
		found = total
	}
	return own, 2*found <= layout.Counted()
}

// The bits of a heartbeat's flags.
const (
	holdingBackFlag = 1 << iota
	unsureFlag
)

// appendNews ends a heartbeat with what it has to say beyond the time, if anything.
func (ls *Links) appendNews(b []byte, to roster.ID) []byte {
	c, flags := ls.Count, byte(0)
	if ls.HoldingBack {
		flags |= holdingBackFlag
	}
	if c.unsure {
		flags |= unsureFlag
	}
	if flags != 0 || c.counts[present].totals != nil {
		b = append(b, flags)
	}
	for _, own := range c.counts {
		if own.totals == nil {
			break
		}
		if !c.router.IsMate(to) {
			own.rows = nil
		}
		b = append(append(wire.AppendInt(b, len(own.totals)+len(own.rows)), own.totals...), own.rows...)
	}
	return b
}

// takeNews is the inverse of appendNews. What is left out reads as empty.
func (l *link) takeNews(in *wire.Reader) {
	flags := in.Byte()
	l.holdingBack, l.unsure = flags&holdingBackFlag != 0, flags&unsureFlag != 0
	for what := range l.counts {
		told := in.Sized()
		l.counts[what] = append(l.counts[what][:0], told[:min(len(told), maxCountBytes)]...)
	}
}
