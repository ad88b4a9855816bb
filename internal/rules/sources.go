package rules

// This file is what keeps a few sources from listing an item by themselves.

import (
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// SourcesNeeded returns from how many sources a listing's stamps must come under a roster. That is no more than a listing has stamps.
func SourcesNeeded(g *genesis.Genesis, r *roster.Roster) int {
	return min(r.Sizes.Need, r.PolicyUnder(g).SourcesNeeded())
}

// LeastSources returns how many sources this version's jurors ask of an item that is counted in an epoch, or 0 for a claim.
// As with Least, that may have been more since that epoch, or be so under a later version that governs it.
func (v *Version) LeastSources(item evidence.Item, countedIn uint64) int {
	if item.Scheme() != evidence.Stamp {
		return 0
	}
	return max(v.sourcesSince(countedIn), SourcesNeeded(v.Genesis, v.governing(countedIn)))
}

func (v *Version) sourcesSince(epoch uint64) int {
	_, outgrown := v.Roster.OutgrownSince(epoch)
	return max(SourcesNeeded(v.Genesis, v.Roster), min(v.Roster.Sizes.Need, outgrown))
}

// LongestProof has room for a stamp of each further source beside the sample, whatever their tickets.
func (v *Version) LongestProof() int {
	return v.sample() + v.sourcesSince(0) - 1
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
