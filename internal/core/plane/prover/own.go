package prover

// Reports can be saved far faster than items are listed, so receipts do not slow a relay whose mail is all campaigns.
// It must slow itself. Its own prover sees a fair sample of its items.

import (
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

// own has the peer's own items that wait for their first listings.
type own struct {
	waiting map[*watch]struct{}
	// listed is how many have lately got theirs.
	listed float64
}

func (p *Prover) noteOwn(w *watch, next plan) {
	if next.first && !next.doubtful && slices.ContainsFunc(next.all, func(h holder) bool { return h.relay == p.seat.Self }) {
		p.own.waiting[w] = struct{}{}
	} else {
		delete(p.own.waiting, w)
	}
}

// noteListed takes the watch of an item that an update lists.
func (o *own) noteListed(w *watch) {
	if _, waits := o.waiting[w]; waits {
		delete(o.waiting, w)
		o.listed++
	}
}

// Outruns says whether more of the peer's items wait than the juries can be expected to list in time, by the plan and by what they have lately listed.
func (p *Prover) Outruns() bool {
	share := min(1, rules.Keepers/float64(p.seat.Rules.Layout.Committees()))
	planned := share * float64(p.seat.Sizes().PlannedListings) * params.Deadline(p.seat.EpochLength()).Seconds()
	return float64(len(p.own.waiting)) > params.Overlap+planned+p.own.listed
}

// Lags says whether half as many wait as have lately been listed. That comes some seconds before Outruns.
func (p *Prover) Lags() bool { return float64(len(p.own.waiting)) > params.Overlap+p.own.listed/2 }

func (p *Prover) fadeOwn(passed time.Duration) {
	p.own.listed *= math.Exp(-float64(passed) / float64(params.OwnBacklog(p.seat.EpochLength())))
}
