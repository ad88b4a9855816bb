package rules

// This file is what tells a popular item from one that is only reported. See docs/formats.md.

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
// A count can have the claims of earlier rosters' members, so it takes a span of versions, which ends with the one in force: see lingers.
func Bar(g *genesis.Genesis, span ...*roster.Roster) (bar int) {
	during := span[len(span)-1]
	if during.PolicyUnder(g).Trusts(genesis.AnyClaims) {
		return 0
	}
	liars := liarsAmong(span)
	for _, r := range span {
		bar = max(bar, barAbove(liars, r))
	}
	return bar
}

// liarsAmong returns how many ids can have been liars' in a span of versions. Each that is not in
// one of them has left before it or joined after it, and so every version gives a bound.
func liarsAmong(span []*roster.Roster) int {
	least, most := 0, math.MaxInt
	for pivot, r := range span {
		liars := MayLie(r.Len())
		least = max(least, liars)
		for i, after := range span[1:] {
			before := span[i]
			if joined := int(after.NextID - before.NextID); i < pivot {
				liars += min(before.Len()+joined-after.Len(), MayLie(before.Len()))
			} else {
				liars += min(joined, MayLie(after.Len()))
			}
		}
		most = min(most, liars)
	}
	return max(least, most)
}

// MayLie returns how many of so many members may be liars.
func MayLie(members int) int { return members / 3 }

func barAbove(liars int, r *roster.Roster) int {
	s, peers := r.Sizes, r.Len()
	bar := liars + int(int64(max(0, peers-liars))*int64(s.RarePPM)/roster.Million) + 1
	if !drawsTickets(r) {
		return bar
	}
	// Such a count is an estimate, and liars can try fingerprints until it is high. This is about five standard deviations.
	reports := min(int64(s.Sample), int64(bar)*int64(s.RatePPM)/roster.Million)
	root := max(1, int64(math.Sqrt(float64(reports))))
	lucky := int(int64(bar) * (root + 3) * (root + 3) / (root * root))
	if s.RatePPM == roster.Million && bar <= s.Sample { // They are too few to fill a sample, so luck gives them nothing.
		return max(bar, min(peers, lucky))
	}
	return lucky // It is out of everyone's reach if it is over the number of peers.
}

// lingers is for how many epochs of a version a count may have claims by the members of the one before. Nobody can
// tell from the rosters whether it began late, so they allow for Handover epochs.
const lingers = Handover + Hold - 1

// Bars has the Bar of each epoch, under each version. It never changes. The zero value takes every entry for popular.
//
// Invariant: no later version changes an entry's bar, however late it comes. A jury counts no claim by a later version's newcomer: see JoinedAfter.
type Bars struct {
	// steps has those of the versions from oldest on.
	steps  [][]barStep
	oldest uint64
}

type barStep struct {
	fromEpoch uint64
	bar       int
}

// unknownBar is that of an epoch whose span of versions is not all at hand. No count reaches it.
const unknownBar = math.MaxInt

// BarsOf returns the bars under some roster versions, which follow each other.
func BarsOf(g *genesis.Genesis, versions []*roster.Roster) Bars {
	b := Bars{oldest: versions[0].Version}
	for i := range versions {
		b.steps = append(b.steps, stepsOf(g, versions[:i+1]))
	}
	return b
}

// stepsOf returns the bars of the last of some versions.
func stepsOf(g *genesis.Genesis, versions []*roster.Roster) (steps []barStep) {
	changes := []uint64{0}
	for _, r := range versions {
		changes = append(changes, r.FromEpoch, r.FromEpoch+lingers)
	}
	slices.Sort(changes)
	for _, epoch := range changes {
		bar := barIn(g, versions, epoch)
		if bar > 0 && !KnowsBar(versions[0], epoch) {
			bar = unknownBar
		}
		steps = append(steps, barStep{epoch, bar})
	}
	return steps
}

// KnowsBar says whether the bar of an epoch follows from the versions since one.
func KnowsBar(oldest *roster.Roster, epoch uint64) bool {
	return oldest.Version == 1 || oldest.FromEpoch+lingers <= epoch
}

func barIn(g *genesis.Genesis, versions []*roster.Roster, epoch uint64) int {
	return Bar(g, versions[governingIn(versions, Before(epoch, lingers)):governingIn(versions, epoch)+1]...)
}

// governingIn returns the index of the version that governs an epoch, or 0 if that is not among them.
func governingIn(versions []*roster.Roster, epoch uint64) int {
	return max(0, sort.Search(len(versions), func(i int) bool { return versions[i].FromEpoch > epoch })-1)
}

// Known says whether an entry's status is certain. If not, it is shown as reported.
func (b Bars) Known(e Entry) bool {
	return e.Item.Scheme() != evidence.Claim || b.Of(e) != unknownBar
}

// At returns the bar for what is counted in an epoch, under the version that is due.
func (b Bars) At(countedIn uint64) int { return b.Of(Entry{CountedIn: countedIn}) }

// Of returns the bar for an entry's epoch and version.
func (b Bars) Of(e Entry) int {
	if len(b.steps) == 0 {
		return 0
	}
	if e.Version != 0 && e.Version < b.oldest {
		return b.steps[0][0].bar // It is unknown, unless any claims are trusted.
	}
	if e.Version >= b.oldest+uint64(len(b.steps)) {
		return unknownBar
	}
	steps := b.steps[len(b.steps)-1]
	if e.Version != 0 {
		steps = b.steps[e.Version-b.oldest]
	}
	for _, step := range slices.Backward(steps) {
		if step.fromEpoch <= e.CountedIn {
			return step.bar
		}
	}
	return 0
}

// Reported says whether an entry is below its bar. Every status that is shown anywhere comes from here.
func (b Bars) Reported(e Entry) bool { return e.below(b.Of(e)) }

func (e Entry) below(bar int) bool { return e.Count < bar && e.Item.Scheme() == evidence.Claim }

// Reported is [Bars.Reported] for what this version's juries list.
func (v *Version) Reported(e Entry) bool {
	return e.below(barIn(v.Genesis, v.known(), e.CountedIn))
}

// known returns this version's roster, after the earlier ones that it knows.
func (v *Version) known() []*roster.Roster {
	rosters := make([]*roster.Roster, 0, roster.Kept+1) // It stays on the caller's stack.
	if v.Previous != nil {
		rosters = append(append(rosters, v.Earlier...), v.Previous)
	}
	return append(rosters, v.Roster)
}

// barRung returns the most reports, up to so many, that just prove one of this version's bars; or 0.
func (v *Version) barRung(reports int) (rung int) {
	known := v.known()
	for span := known[governingIn(known, Before(v.Roster.FromEpoch, lingers)):]; len(span) > 0; span = span[1:] {
		bar := int64(Bar(v.Genesis, span...))
		if enough := int((bar*int64(v.Roster.Sizes.RatePPM) + roster.Million - 1) / roster.Million); enough <= reports {
			rung = max(rung, enough)
		}
	}
	return rung
}
