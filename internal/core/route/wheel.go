package route

// This file is the wheel, by which a busy peer's reports share frames.
//
// Each seat has a slot in every turn. A member's mates time their reports to reach it three ticks before that. A tick later it passes them on
// with its own, to members in the same seat. At the slot those send their mates what is worth sharing. So a link has one frame a turn,
// or two between mates, and yet some path of a report is always about to leave. Whatever a clock says, nothing waits for over a turn.

import (
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Slot returns a Unix time at which a seat had its slot.
// Slots are the golden ratio apart, so the consecutive paths that a report takes are spread evenly round the turn.
func Slot(seat int) time.Duration {
	return time.Duration(float64(seat) * math.Phi * float64(params.WheelTurn))
}

// untilSlot returns how long it is from a Unix time to a seat's slot. That is negative if it has passed by no more than late.
func untilSlot(wall time.Duration, seat int, late time.Duration) time.Duration {
	return ((Slot(seat)+late-wall)%params.WheelTurn+params.WheelTurn)%params.WheelTurn - late
}

// SendOnWheel is Send for Reports, a Share, or the peer's own Copies.
func (ls *Links) SendOnWheel(now clock.Time, r *Router, to roster.ID, m wire.Message) {
	ls.unwheeled.Spend(now.Mono, 1)
	l := ls.links[to]
	if l != nil && ls.unwheeled.Tokens(now.Mono) < 0 {
		if wait := r.wait(now, min(params.Tick+ls.lateness, params.WheelTurn/8), l, &m); wait > 0 {
			m.Lazy, ls.due[l.place] = true, min(ls.due[l.place], now.Mono+wait)
			if m.Routed && m.Origin == r.self {
				l.ownSince = min(l.ownSince, now.Mono)
			}
		}
	}
	ls.send(l, &m)
}

// wait returns how long a message waits for its slot. Reports do not past their first carrier, from where they travel together anyway.
func (r *Router) wait(now clock.Time, tick time.Duration, l *link, m *wire.Message) time.Duration {
	wall := time.Duration(now.Wall.UnixNano())
	if m.Routed && (m.Origin == r.self && m.Path == r.Place.Seat || r.IsMate(m.Origin)) {
		return untilSlot(wall+2*tick, r.Place.Seat, 2*tick)
	}
	arrival := now.Mono + time.Duration(l.latest)*time.Millisecond // By the neighbour's clock.
	switch theirs := untilSlot(arrival+4*tick, r.layout.PlaceOf(l.peer).Seat, tick); {
	case !m.Routed:
		return min(theirs, untilSlot(wall, r.Place.Seat, tick))
	case m.Origin == r.self:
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
