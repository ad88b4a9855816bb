package window

// Half of the memory is shared out among holders and segments. The other half is a pool for whatever exceeds a share, and liars can fill it.
// Which reports fit together does not depend on their order, so a keeper that has lost its disk has room for all that a mate has.

import (
	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
)

const (
	half = roster.WindowBytes / roster.ReportBytes / 2
	// Keepers fill their pools with slightly different reports. So those of a partner may go beyond, until all have the same.
	partnersPool = half + half/32
)

// hasRoom says whether a record fits, with a pool of some size.
func (s *Store) hasRoom(r *record, peers, pool int) bool {
	if s.reports < pool {
		return true
	}
	live := int((s.reach+keptEpochs)/s.span()) + 2
	if share := half / peers / live; share != s.share {
		s.setShare(share)
	}
	g, _ := s.find(r.epoch)
	return s.reports < 2*half && (g == nil || g.shares[r.holder] < s.share || s.pooled < pool)
}

func (s *Store) setShare(share int) {
	s.share, s.pooled = share, 0
	for _, g := range s.segments {
		for _, reports := range g.shares {
			s.pooled += max(0, reports-share)
		}
	}
}

// charge counts more of a holder's reports in a segment, or fewer.
func (s *Store) charge(g *segment, holder roster.ID, more int) {
	had := g.shares[holder]
	g.shares[holder], g.reports, s.reports = had+more, g.reports+more, s.reports+more
	s.pooled += max(0, had+more-s.share) - max(0, had-s.share)
}

// freshPool returns the pool for new reports. A keeper that is being refilled leaves those to its mates, who know whether that is full.
func (k *Keeper) freshPool(now role.Moment) int {
	refills := func(p *partner) bool {
		return k.isMate(p) && p.word&hasPast != 0 && len(k.owed(now, p)) > 0 && k.heard(p.id)
	}
	if k.store.lostIn == blank && lo.SomeBy(k.partners, refills) {
		return (partnersPool - half) / 4
	}
	return half
}
