package rules

// This file is what keeps a few sources from listing an item by themselves.

import (
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// SourcesNeeded returns from how many sources a listing's stamps must come under a roster:
// over a third of them and at least two, but no more than a listing has stamps.
func SourcesNeeded(g *genesis.Genesis, r *roster.Roster) int {
	p := r.PolicyUnder(g)
	if p.Trusts(genesis.OneSource) {
		return 1
	}
	return min(r.Sizes.Need, max(2, len(p.ActiveSources())/3+1))
}

// LeastSources returns how many sources this version's jurors ask of an item that is counted in an epoch, or 0 for a claim.
// As with Least, a later version that governs the epoch may have raised that.
func (v *Version) LeastSources(item evidence.Item, countedIn uint64) int {
	if item.Scheme() != evidence.Stamp {
		return 0
	}
	return max(SourcesNeeded(v.Genesis, v.Roster), SourcesNeeded(v.Genesis, v.governing(countedIn)))
}

// LongestProof has room for a stamp of each further source beside the sample, whatever their tickets.
func (v *Version) LongestProof() int {
	return v.sample() + SourcesNeeded(v.Genesis, v.Roster) - 1
}

// CountOf is [Version.Count] for a proof's reports. Beyond the lowest Sample tickets, they only show their sources.
func CountOf[R any](v *Version, reports []R, ticket func(R) evidence.Ticket) (count, enough int) {
	sample := v.sample()
	if len(reports) < sample {
		return v.Count(len(reports), 0)
	}
	tickets := make([]evidence.Ticket, len(reports))
	for i, r := range reports {
		tickets[i] = ticket(r)
	}
	slices.Sort(tickets)
	if count, enough = v.Count(sample, tickets[sample-1]); enough == sample {
		enough = len(reports)
	}
	return count, enough
}

// Sources returns how many different sources a proof's stamps name.
func (p Proof) Sources() (sources int) {
	var seen [genesis.MaxSources + 1]bool
	for _, r := range p.Reports {
		if source := r.Original().Source(); !seen[source] {
			seen[source], sources = true, sources+1
		}
	}
	return sources
}

func (v *Version) checkSources(p Proof) error {
	if p.Item.Scheme() != evidence.Stamp {
		return nil
	}
	if has, needs := p.Sources(), SourcesNeeded(v.Genesis, v.Roster); has < needs {
		return fmt.Errorf("a listing needs the stamps of %d sources, and these are of %d", needs, has)
	}
	return nil
}
