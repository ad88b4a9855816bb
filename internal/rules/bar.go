package rules

// This file is what tells a popular item from one that is only reported. See docs/protocol-prover.md.

import (
	"math"
	"slices"
	"sort"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Bar returns the least count of claims that liars could not reach, even with the honest holders of a rare item.
// From there a listing is popular, and below it only reported. It is 0 where any claims are trusted.
//
// A count can have the claims of an earlier roster's members, so it takes that one too: see lingers. They are usually the same.
func Bar(g *genesis.Genesis, before, during *roster.Roster) int {
	if during.PolicyUnder(g).Trusts(genesis.AnyClaims) {
		return 0
	}
	// Liars who leave, and those who take their places, are counted together.
	joined := int(during.NextID - before.NextID)
	left := before.Len() + joined - during.Len()
	had, has := MayLie(before.Len()), MayLie(during.Len())
	liars := max(had, has, min(had+has, had+joined, has+left))
	return max(barAbove(liars, before), barAbove(liars, during))
}

// MayLie returns how many of so many members may be liars.
func MayLie(members int) int { return members / 3 }

func barAbove(liars int, r *roster.Roster) int {
	s, peers := r.Sizes, r.Len()
	bar := liars + int(int64(max(0, peers-liars))*int64(s.RarePPM)/roster.Million) + 1
	if drawsTickets(r) {
		// Such a count is an estimate, and liars can try fingerprints until it is high. This is about five standard deviations.
		reports := min(int64(s.Sample), int64(bar)*int64(s.RatePPM)/roster.Million)
		root := max(1, int64(math.Sqrt(float64(reports))))
		bar = max(bar, min(peers, int(int64(bar)*(root+3)*(root+3)/(root*root))))
	}
	return bar
}

// lingers is for how many epochs of a version a count may have claims by the members of the one before. Nobody can
// tell afterwards whether it spread late, and the old juries may then have certified for Handover epochs.
const lingers = Handover + Hold - 1

// Bars has the Bar of each epoch. It never changes. The zero value takes every entry for popular.
type Bars struct{ steps []barStep }

type barStep struct {
	fromEpoch uint64
	bar       int
}

// BarsOf returns the bars under some roster versions, which follow each other.
func BarsOf(g *genesis.Genesis, versions []*roster.Roster) (b Bars) {
	if oldest := versions[0]; Bar(g, oldest, oldest) > 0 {
		b.steps = []barStep{{0, math.MaxInt}} // Nothing says how many could lie before it.
	}
	var changes []uint64
	for _, r := range versions {
		changes = append(changes, r.FromEpoch, r.FromEpoch+lingers)
	}
	slices.Sort(changes)
	governing := func(epoch uint64) int {
		return max(0, sort.Search(len(versions), func(i int) bool { return versions[i].FromEpoch > epoch })-1)
	}
	for _, epoch := range changes {
		step, during := barStep{fromEpoch: epoch}, governing(epoch)
		for _, before := range versions[governing(Before(epoch, lingers)) : during+1] {
			step.bar = max(step.bar, Bar(g, before, versions[during]))
		}
		b.steps = append(b.steps, step)
	}
	return b
}

// At returns the bar for what is counted in an epoch.
func (b Bars) At(countedIn uint64) int {
	for _, step := range slices.Backward(b.steps) {
		if step.fromEpoch <= countedIn {
			return step.bar
		}
	}
	return 0
}

// Reported says whether an entry is below its bar. Every status that is shown anywhere comes from here.
func (b Bars) Reported(e Entry) bool { return e.below(b.At(e.CountedIn)) }

func (e Entry) below(bar int) bool { return e.Count < bar && e.Item.Scheme() == evidence.Claim }

// Reported is [Bars.Reported] by the rosters that this version knows.
func (v *Version) Reported(e Entry) bool {
	return e.below(Bar(v.Genesis, v.rosterAt(Before(e.CountedIn, lingers)), v.rosterAt(e.CountedIn)))
}

// rosterAt is governing, for an epoch that may be before this version's first.
func (v *Version) rosterAt(epoch uint64) *roster.Roster {
	if epoch < v.Roster.FromEpoch && v.Previous != nil {
		return v.Previous
	}
	return v.governing(epoch)
}

// barRung returns the most reports, up to so many, that just prove one of this version's bars; or 0.
func (v *Version) barRung(reports int) (rung int) {
	for _, before := range []*roster.Roster{v.Roster, v.rosterAt(v.Roster.FromEpoch - 1)} {
		bar := int64(Bar(v.Genesis, before, v.Roster))
		if enough := int((bar*int64(v.Roster.Sizes.RatePPM) + roster.Million - 1) / roster.Million); enough <= reports {
			rung = max(rung, enough)
		}
	}
	return rung
}
