package route

import (
	"bytes"
	"encoding/binary"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// counted is how many committees a census covers, from the first on. In a larger network they are a sample.
	counted = 64
	// maxReach is reach for the most hops that a roster may have.
	maxReach = 2*6 + 1
	// A figure is a distance, a committee, and how many of it are present and sure.
	figureBytes    = 4
	maxCensusBytes = binary.MaxVarintLen64 + maxReach*counted*figureBytes
)

// Census is a peer's count of those on its side of any cut. Its own neighbours are no fair sample of them.
// Each peer counts its own committee, and heartbeats pass those figures on, by any link. They go only so far, so old ones die out.
//
// Invariant: once heartbeats have had their time, and where nobody lies, nobody is counted twice or from beyond a cut. So only one side
// has a majority. Liars can raise a count, but lower it only where they are on every short way to a committee.
type Census struct {
	// Minority says that it has found no more than half of the network.
	Minority bool
	// FewAreSure says the same of those that are sure to have lost nothing.
	FewAreSure bool
	// Partial says that the peer's neighbours are only a part of the network.
	Partial bool

	unsure bool
	// informed says that FewAreSure rests on what neighbours have said.
	informed bool
	// figures is what heartbeats say: the roster's version, and each figure that is higher than those from less far.
	figures []byte
}

// A headcount is of those that are present, and of those among them that are sure.
type headcount struct{ present, sure uint8 }

func (h *headcount) raise(to headcount) {
	h.present, h.sure = max(h.present, to.present), max(h.sure, to.sure)
}

// Census returns what heartbeats now show. The peer is sure if it has caught up, or has never run before.
func (ls *Links) Census(now time.Duration, r *Router, caughtUp, firstStart bool) Census {
	if r == nil {
		return Census{}
	}
	c, layout := Census{unsure: !caughtUp && !firstStart}, r.layout
	if layout.Meshed() { // To be connected is then to have a majority.
		_, sure := ls.among(now, c, r.Neighbours)
		for _, id := range r.Neighbours { // One link that is reset must begin no doubt.
			if !ls.Heard(now, id) && ls.Lingers(now, id) && !ls.closed[id].unsure {
				sure++
			}
		}
		c.FewAreSure = 2*sure <= layout.Roster.Len()
		return c
	}
	c.Partial = true
	// That is a path's hops with a step to a mate after each, and one link more for a way round.
	reach, committees := 2*layout.Hops()+1, min(counted, layout.Committees())
	var from [maxReach + 1][counted]headcount // by how many links away the figure was made
	if own := r.Place.Committee; own < committees {
		present, sure := ls.among(now, c, r.Mates)
		from[0][own] = headcount{uint8(present), uint8(sure)}
	}
	heard, mute := 0, 0
	for _, id := range r.Neighbours {
		if !ls.Heard(now, id) {
			continue
		}
		heard++
		in := wire.NewReader(ls.links[id].census)
		if in.Uint64() != layout.Roster.Version {
			mute++
			continue
		}
		for told := in.Rest(); len(told) >= figureBytes; told = told[figureBytes:] {
			if distance, committee := int(told[0])+1, int(told[1]); distance <= reach && committee < committees {
				from[distance][committee].raise(headcount{told[2], told[3]})
			}
		}
	}
	c.figures = binary.AppendUvarint(nil, layout.Roster.Version)
	all, present, sure := 0, 0, 0
	for committee := range committees {
		var best headcount
		for distance := range reach + 1 {
			nearer := best
			if best.raise(from[distance][committee]); best != nearer && distance < reach {
				c.figures = append(c.figures, byte(distance), byte(committee), best.present, best.sure)
			}
		}
		size := layout.Size(committee)
		all, present, sure = all+size, present+min(size, int(best.present)), sure+min(size, int(best.sure))
	}
	if 2*mute <= heard {
		c.Minority, c.FewAreSure, c.informed = 2*present <= all, 2*sure <= all, heard > 0
	} else if ls.Count.informed { // Its clock has put it under another version than most. That must neither stop a jury, nor end a doubt.
		c.FewAreSure, c.informed = ls.Count.FewAreSure, true
	}
	return c
}

// Unsure says whether a neighbour's last heartbeat said that it may have lost something.
func (ls *Links) Unsure(id roster.ID) bool {
	l := ls.links[id]
	return l != nil && l.unsure
}

// among counts some neighbours, and the peer itself.
func (ls *Links) among(now time.Duration, c Census, neighbours []roster.ID) (present, sure int) {
	if present = 1; !c.unsure {
		sure = 1
	}
	for _, id := range neighbours {
		if ls.Heard(now, id) {
			if present++; !ls.links[id].unsure {
				sure++
			}
		}
	}
	return present, sure
}

// The bits of a heartbeat's flags.
const (
	holdingBackFlag = 1 << iota
	unsureFlag
)

// appendNews ends a heartbeat with what it has to say beyond the time, if anything. A census that has not changed is repeated only now and then.
func (ls *Links) appendNews(b []byte, l *link, now time.Duration) []byte {
	figures, flags := ls.Count.figures, byte(0)
	if ls.HoldingBack {
		flags |= holdingBackFlag
	}
	if ls.Count.unsure || ls.Doubting && l.peer >= ls.FirstOutsider {
		flags |= unsureFlag
	}
	if bytes.Equal(figures, l.told) && now < l.toldAt+params.Silence {
		figures = nil
	} else {
		l.told, l.toldAt = figures, now
	}
	if flags == 0 && figures == nil {
		return b
	}
	return append(append(b, flags), figures...)
}

// takeNews is the inverse of appendNews.
func (l *link) takeNews(in *wire.Reader) {
	flags := in.Byte()
	l.holdingBack, l.unsure = flags&holdingBackFlag != 0, flags&unsureFlag != 0
	if told := in.Rest(); len(told) > 0 {
		l.census = append(l.census[:0], told[:min(len(told), maxCensusBytes)]...)
	}
}
