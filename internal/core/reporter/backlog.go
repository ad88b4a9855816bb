package reporter

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/role"
)

// inTurn returns the epochs in the order in which their reports go. While all can still be in time, that is the oldest first.
// In a longer backlog it is the newest. So holders who are behind by different amounts still send
// the same items at about the same time, and new mail does not wait for old once the overload is over.
func (r *Reporter) inTurn(now role.Moment) []uint64 {
	epochs := slices.Sorted(maps.Keys(r.books))
	if float64(r.HeldBack()) > now.Pace.PerSecond()*r.seat.EpochLength().Seconds()/2 {
		slices.Reverse(epochs)
	}
	return epochs
}

// CountBacklog is for the end of a tick. It notes what the pace has held back, and returns how many reports have just expired unsent.
func (r *Reporter) CountBacklog(now role.Moment) (expired uint64) {
	for epoch, b := range r.books {
		switch {
		case now.Open(epoch):
			b.heldBack = min(b.ready.Len(), len(b.pending))
		case b.heldBack > 0:
			b.heldBack = 0
			expired += b.unsent()
		}
	}
	return expired
}

func (b *book) unsent() (reports uint64) {
	for _, a := range b.pending {
		if !a.sent {
			reports++
		}
	}
	return reports
}

// HeldBack returns how many reports the last tick left waiting for the pace.
func (r *Reporter) HeldBack() (reports int) {
	for _, b := range r.books {
		reports += b.heldBack
	}
	return reports
}
