package reporter

// This file has what waits for the pace.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
)

// sendFirstTries sends the oldest mail first. That is the same order at every holder, so an item's reports arrive together.
func (r *Reporter) sendFirstTries() {
	room := int(max(1, r.now.Tempo)) * 2 * params.TickReports / r.usualPaths()
	send := func(ready *flow.FIFO[*attempt]) {
		for ready.Len() > 0 && room > 0 && r.mayTry() {
			if r.try(ready.Pop()) {
				r.tries.Spend(r.now.Mono, 1)
				r.sending, room = r.sending+1/r.seat.EpochLength().Seconds(), room-1
			}
		}
	}
	for b := range r.openBooks {
		send(&b.express)
	}
	r.heldBack, r.unsent = 0, 0
	for b := range r.openBooks {
		send(&b.ready)
		r.heldBack += min(b.ready.Len()+b.express.Len(), len(b.pending))
		r.unsent += min(b.ready.Len()+b.express.Len(), b.unsent)
	}
}

// HeldBack returns how many reports the last tick left waiting for the pace.
func (r *Reporter) HeldBack() int { return r.heldBack }

// Unsent returns how many of those have had no try. The others are repeats after a cut, of which many need no more.
func (r *Reporter) Unsent() int { return r.unsent }

// UnsentFor returns for how long the first report without a try has waited, or 0.
func (r *Reporter) UnsentFor() (longest time.Duration) {
	for b := range r.openBooks {
		for _, queue := range []*flow.FIFO[*attempt]{&b.ready, &b.express} {
			if b.unsent > 0 && queue.Len() > 0 {
				longest = max(longest, r.now.Mono-queue.Front().takenAt)
			}
		}
	}
	return longest
}

// Sending returns how many first tries a second it has made, over about an epoch.
func (r *Reporter) Sending() float64 { return r.sending }

// RenewalRoom returns how many more renewals may be on their way. Each that is saved makes room for two,
// so they come no faster than committees have just shown that they can sign.
func (r *Reporter) RenewalRoom(now role.Moment) int {
	room := params.FirstRenewals
	for _, b := range r.books {
		if now.Open(b.epoch) {
			room += 2*b.renewed - b.renewals
		}
	}
	return room
}
