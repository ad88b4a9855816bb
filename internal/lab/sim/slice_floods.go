package sim

// This file has the lying stand-ins' floods.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// startFlood has the liars that run make up items, as many a second as in the brief.
// Forged stamps go no further than a liar's neighbours, so stand-ins add their own only if the scheme is claims.
func (s *slice) startFlood() {
	const perBriefEpoch = 10_000
	s.den.Attack(trace.Line{Attack: trace.Flood, Count: int(perBriefEpoch * s.Epoch / sliceEpoch), By: s.liars})
	if s.Fakes == 0 || s.scheme != evidence.Claim {
		return
	}
	shared := s.newItem(plain)
	s.atRate(s.Fakes, func() { shared = s.newItem(plain) })
	s.every(time.Millisecond, func() {
		for range s.about(float64(s.Nodes) / 3 * s.Fakes * s.rules.Rate() / 1000) {
			liar, item := roster.ID(3*s.random.IntN(s.Nodes/3)), shared
			if liar%2 == 0 {
				item = s.newItem(plain)
			}
			s.fake(liar, item)
		}
	})
	// Provers give half of a flood's share to first listings, and half to recounts.
	sizes := s.rules.Roster.Sizes
	share, juries := float64(sizes.PlannedListings)/2, float64(sizes.Juries)
	longest := max(sizes.Need, min(sizes.Sample, s.lyingStandIns, int(float64(s.Nodes)/6*s.rules.Rate())))
	s.atRate(min(s.Fakes, share)/juries, func() { s.proveJunk(sizes.Need, true) })
	s.atRate(min(s.Fakes, share*float64(sizes.Need)/float64(longest))/juries, func() { s.proveJunk(longest, true) })
}

// fake sends a liar's claim, if it passes a loaded committee. Half of the liars give theirs to every mate, and half to one.
func (s *slice) fake(liar roster.ID, item evidence.Item) {
	place, assigned := s.rules.Layout.PlaceOf(liar), s.rules.Assign(item)
	if s.runs[place.Committee] || !s.passesLoaded(place.Committee, assigned.Home) && !s.passesLoaded(place.Committee, assigned.Committee(1)) {
		return
	}
	b := s.standIns.bind(s.stamp(item, liar, s.rules.Rate()))
	if liar%4 < 2 {
		s.standIns.spreadRow(b, plane.ToKeepers, place.Committee)
		return
	}
	for _, path := range []int{place.Seat, s.random.IntN(s.rules.Layout.Paths())} {
		s.standIns.pass(b, plane.ToKeepers, place.Committee, path, 0)
	}
}

// aimJunk has liars report true items of the target committee, a few dozen at a time and each on one path.
// Many liars hold each item, since aiming one takes the simulator a hash for each committee.
func (s *slice) aimJunk(reportsPerSecond float64) {
	items := make([]evidence.Item, 32)
	renew := func(i int) {
		items[i] = s.itemWhere(plain, func(a rules.Assignment) bool { return a.Home == s.target })
	}
	for i := range items {
		renew(i)
	}
	s.atRate(s.Junk, func() { renew(s.random.IntN(len(items))) })
	s.atRate(reportsPerSecond/float64(len(items)), func() {
		liar, path := s.draw(1, isLiar)[0], s.random.IntN(s.rules.Layout.Paths())
		var reports []evidence.Report
		for _, item := range items {
			reports = append(reports, s.stamp(item, liar, s.rules.Rate()))
		}
		s.standIns.sendJunk(liar, path, reports)
	})
}
