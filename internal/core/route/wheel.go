package route

// This file is the wheel, by which a busy peer's reports share frames.
//
// Each seat has a slot in every turn. A member's mates time their reports and shares to reach it at its slot, and a tick
// later it passes on what it carries. So each link has one frame a turn, and yet some path of a report is always about to leave.
// Whatever a clock says, nothing waits for longer than a turn.

import (
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// untilSlot returns how long it is from a Unix time to a seat's next slot.
// Slots are the golden ratio apart, so the consecutive paths that a report takes are spread evenly round the turn.
func untilSlot(wall time.Duration, seat int) time.Duration {
	slot := time.Duration(float64(seat) * math.Phi * float64(params.WheelTurn))
	return ((slot-wall)%params.WheelTurn + params.WheelTurn) % params.WheelTurn
}

// SendOnWheel is Send for Reports or a Share.
func (ls *Links) SendOnWheel(now clock.Time, r *Router, to roster.ID, m wire.Message) {
	ls.unwheeled.Spend(now.Mono, 1)
	if l := ls.links[to]; l != nil && ls.unwheeled.Tokens(now.Mono) < 0 {
		if wait := r.wait(now, l, m); wait > 0 {
			m.Lazy, ls.due[l.place] = true, min(ls.due[l.place], now.Mono+wait)
			if m.Routed && m.Origin == r.self {
				l.ownSince = min(l.ownSince, now.Mono)
			}
		}
	}
	ls.Send(to, m)
}

// wait returns how long a message waits for its slot. Reports do not on their holder's own path, whose member batches them,
// or past their first carrier, from where they travel together anyway.
func (r *Router) wait(now clock.Time, l *link, m wire.Message) time.Duration {
	switch own := m.Origin == r.self; {
	case !m.Routed || own && m.Path != r.Place.Seat:
		next, _ := r.layout.Place(l.peer)
		arrival := now.Mono + time.Duration(l.latest)*time.Millisecond // By the neighbour's clock.
		return untilSlot(arrival, next.Seat) - params.Tick
	case r.IsMate(m.Origin):
		wait := untilSlot(time.Duration(now.Wall.UnixNano())-params.Tick, r.Place.Seat)
		if justMissed := wait > params.WheelTurn-2*params.Tick; !justMissed {
			return wait
		}
	}
	return 0
}

// Hurry sends in this tick those of the peer's own reports that were waiting for their slots at some time.
// It is for a receipt: liars may have signed it, so a report must not be called saved while its copies have yet to leave.
func (ls *Links) Hurry(sentAt time.Duration) {
	for _, l := range ls.up {
		if l.ownSince <= sentAt {
			ls.due[l.place] = never
		}
	}
}
