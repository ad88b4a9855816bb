package proof

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Load counts how often each peer has been a holder lately, to say whose proofs
// go first when there is not room for all. Liars can prove any number of claims,
// but only with their own names; a real campaign's holders are mostly quiet.
type Load map[roster.ID]int

// Add counts some holders.
func (l Load) Add(holders ...roster.ID) {
	for _, h := range holders {
		l[h]++
	}
}

// longEvidence is more than usual for a copy that is signed with 2,048 bits.
const longEvidence = 1 << 10

// Count adds some reports' holders: more than once if their evidence is long, as liars would make theirs.
func (l Load) Count(reports ...evidence.Report) {
	for _, r := range reports {
		l[r.Holder] += 1 + len(r.Evidence)/longEvidence
	}
}

// Quietest returns the n holders with the least load, or all of them, the quietest first.
func (l Load) Quietest(holders []roster.ID, n int) []roster.ID {
	holders = slices.Clone(holders)
	slices.SortFunc(holders, func(a, b roster.ID) int { return cmp.Or(l[a]-l[b], cmp.Compare(a, b)) })
	return holders[:min(n, len(holders))]
}

// loudPerSecond is about ten times as often as an average relay is in a proof.
const loudPerSecond = 15

// LoudAt returns the load in one epoch, over all committees, from which a holder is loud.
func LoudAt(epoch time.Duration) int { return int(loudPerSecond * epoch.Seconds()) }

// Loud says whether an item rests only on the word of holders whose load is over a limit.
// Such items get a trickle of everyone's time, since liars can make as many as they like:
// claims, and mail that they sign themselves.
func (l Load) Loud(item evidence.Item, holders []roster.ID, limit int) bool {
	return item.Scheme() != evidence.Stamp && !slices.ContainsFunc(holders, func(h roster.ID) bool { return l[h] <= limit })
}

// GrowthWeight puts growth behind what is urgent, but not behind a flood of it.
const GrowthWeight = 64

// Mean returns the mean load of the quietest holders that are enough for a listing, so liars cannot weigh an
// item down by claiming it too. Stamps cannot be made up, so there a busy holder is only a large relay, and weighs nothing.
func (l Load) Mean(item evidence.Item, holders []roster.ID, threshold int) (load int) {
	if item.Scheme() == evidence.Stamp || len(holders) == 0 {
		return 0
	}
	quiet := l.Quietest(holders, threshold)
	for _, holder := range quiet {
		load += l[holder]
	}
	return load / len(quiet)
}
