package reporter

import (
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
)

// A window bounds the reports that are on their way, while a peer is congested, and has lately been overloaded or had an old list.
// The backlog of an overload would otherwise pile up at the members, and come to the jury faster than it can list. Every peer would stay stale.
type window struct {
	// saved counts the reports that have lately had receipts. So the window widens as far as the committees keep up.
	saved           float64
	tickedAt, until time.Duration
	// overloadedUntil is as until, but for an overload alone. Any cut makes a list old.
	overloadedUntil time.Duration
}

func (w *window) tick(now role.Moment, epoch time.Duration) {
	w.saved *= math.Exp(-float64(now.Mono-w.tickedAt) / float64(2*params.BatchEvery(epoch)))
	w.tickedAt = now.Mono
	backlogEnds := now.Mono + (1+rules.Window)*epoch
	if now.Slowdown >= flow.MaxSlowdown/2 {
		w.until, w.overloadedUntil = backlogEnds, backlogEnds
	} else if now.ListIsOld {
		w.until = backlogEnds
	}
}

// mustWait says whether the window is full. Reports then go at the slowest pace, so liars who keep receipts cannot stop them.
func (d *dispatch) mustWait() bool {
	if !d.now.Congested || d.now.Mono >= d.window.until || d.sent < params.TickReports/flow.MaxSlowdown {
		return false
	}
	underWay := 0
	for epoch, b := range d.books {
		if d.now.Open(epoch) {
			underWay += len(b.pending) - b.ready.Len()
		}
	}
	return float64(underWay) >= params.UnderWayPerSecond*params.BatchEvery(d.seat.EpochLength()).Seconds()+d.window.saved
}
