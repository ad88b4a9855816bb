package prover

// A jury lists the items of a loud holder only as fast as its ration allows, and the pace does not slow that holder: it may be a liar.
// An honest one must slow itself. Its own prover sees a fair sample of its items.

import (
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// noteOwn notes whether an item is the peer's own, and waits for its first listing.
func (p *Prover) noteOwn(w *watch, waits bool) {
	if waits {
		p.own[w] = struct{}{}
	} else {
		delete(p.own, w)
	}
}

// noteListed takes a watch whose item an update lists, or nil.
func (p *Prover) noteListed(w *watch) {
	if _, own := p.own[w]; own {
		delete(p.own, w)
		p.ownListed++
	}
}

// fadeOwn takes the time since the last tick.
func (p *Prover) fadeOwn(passed time.Duration) {
	p.ownListed *= math.Exp(-float64(passed) / float64(params.OwnBacklog(p.seat.EpochLength())))
}

// Outruns says whether the peer is loud, and more of its items wait than the juries can be expected to list in time,
// by the plan and by what they have lately listed.
func (p *Prover) Outruns(now role.Moment) bool {
	share := min(1, rules.Keepers/float64(p.seat.Rules.Layout.Committees()))
	planned := share * float64(p.seat.Sizes().PlannedListings) * params.OwnBacklog(p.seat.EpochLength()).Seconds()
	return float64(len(p.own)) > params.Overlap+planned+p.ownListed && p.IsLoud(now)
}

// IsLoud says whether the peer itself is no ordinary holder.
func (p *Prover) IsLoud(now role.Moment) bool {
	return !p.ration.Ordinary(now.Mono, p.ration.Price(now.Mono, []roster.ID{p.seat.Self}))
}
