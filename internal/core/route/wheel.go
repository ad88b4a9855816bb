package route

// This file is the wheel, by which a busy peer's reports share frames.
//
// Each seat has a slot in every turn. A member's mates time their reports to reach it at its slot, and a tick later it passes
// them on, to members in the same seat. Those then send their mates what is worth sharing. So a link has one frame a turn,
// or two between mates, and yet some path of a report is always about to leave. Whatever a clock says, nothing waits for over a turn.

import (
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// untilSlot returns how long it is from a Unix time to a seat's slot. That is negative if it has passed by no more than late.
// Slots are the golden ratio apart, so the consecutive paths that a report takes are spread evenly round the turn.
func untilSlot(wall time.Duration, seat int, late time.Duration) time.Duration {
	slot := time.Duration(float64(seat)*math.Phi*float64(params.WheelTurn)) + late
	return ((slot-wall)%params.WheelTurn+params.WheelTurn)%params.WheelTurn - late
}

// SendOnWheel is Send for Reports or a Share.
func (ls *Links) SendOnWheel(now clock.Time, r *Router, to roster.ID, m wire.Message) {
	ls.unwheeled.Spend(now.Mono, 1)
	l := ls.links[to]
	if l != nil && ls.unwheeled.Tokens(now.Mono) < 0 {
		if wait := r.wait(now, l, &m); wait > 0 {
			m.Lazy, ls.due[l.place] = true, min(ls.due[l.place], now.Mono+wait)
			if m.Routed && m.Origin == r.self {
				l.ownSince = min(l.ownSince, now.Mono)
			}
		}
	}
	ls.send(l, &m)
}

// wait returns how long a message waits for its slot. Reports do not on their holder's own path, whose member batches them,
// or past their first carrier, from where they travel together anyway.
func (r *Router) wait(now clock.Time, l *link, m *wire.Message) time.Duration {
	wall := time.Duration(now.Wall.UnixNano())
	if m.Routed && r.IsMate(m.Origin) {
		return untilSlot(wall-params.Tick, r.Place.Seat, 2*params.Tick)
	}
	next, _ := r.layout.Place(l.peer)
	arrival := now.Mono + time.Duration(l.latest)*time.Millisecond // By the neighbour's clock.
	switch theirs := untilSlot(arrival, next.Seat, 0) - params.Tick; {
	case !m.Routed:
		return min(theirs, untilSlot(wall-params.ShareGap, r.Place.Seat, params.Tick))
	case m.Origin == r.self && m.Path != r.Place.Seat:
		return theirs
	}
	return 0
}

// Hurry sends in this tick those of the peer's own reports that were waiting for their slots at some time.
// It is for a receipt: liars may have signed it, so a report must not be called saved while its copies have yet to leave.
func (ls *Links) Hurry(sentAt time.Duration) {
	if sentAt+params.WheelTurn < ls.flushedAt {
		return
	}
	for _, l := range ls.up {
		if l.ownSince <= sentAt {
			ls.due[l.place] = never
		}
	}
}
