package prover

// A jury lists the items of a loud holder only as fast as its ration allows, and the pace does not slow that holder: it may be a liar.
// An honest one must slow itself. Its own prover sees a fair sample of its items.

import (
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

// HoldsUp says whether the peer should refuse its relay's mail: it is loud, and more of its items wait than the juries can be expected to list in time.
func (p *Prover) HoldsUp(now role.Moment) bool {
	share := min(1, rules.Keepers/float64(p.seat.Rules.Layout.Committees()))
	planned := share * float64(p.seat.Sizes().PlannedListings) * params.OwnBacklog(p.seat.EpochLength()).Seconds()
	if float64(len(p.own)) <= params.Overlap+planned {
		return false
	}
	return !p.ration.Ordinary(now.Mono, p.ration.Price(now.Mono, []roster.ID{p.seat.Self}))
}
