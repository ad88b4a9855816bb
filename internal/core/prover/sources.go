package prover

import (
	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// provable returns the holders that a proof of an item may name, and how many sources it must have among them.
// There are no holders while they have too few.
func (p *Prover) provable(item evidence.Item, countedIn uint64) (holders []member.Holder, sources int) {
	holders, sources = p.tally.Provable(item, countedIn), p.seat.Rules.LeastSources(item, countedIn)
	if !leadWith(sources, holders) {
		return nil, sources
	}
	return holders, sources
}

// leadWith moves to the front the first holder of each of so many sources, and says whether there are that many.
// The rest keep their order. So whatever a proof prefers, it has its sources however short it is cut.
func leadWith(sources int, holders []member.Holder) bool {
	var seen [genesis.MaxSources + 1]bool
	led := 0
	for i := 0; i < len(holders) && led < sources; i++ {
		if h := holders[i]; !seen[h.Source] {
			copy(holders[led+1:], holders[led:i])
			holders[led], seen[h.Source], led = h, true, led+1
		}
	}
	return led == sources
}
