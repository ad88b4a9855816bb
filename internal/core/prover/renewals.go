package prover

// A renewal makes its report fresh, so that it can complete a listing. But it is no new copy, and must not repeat one.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// worthProving is provable, but gives no holders whose proof would only repeat a listing.
func (p *Prover) worthProving(from Source, item evidence.Item, countedIn uint64) (holders []member.Holder, sources int) {
	holders, sources = p.provable(from, item, countedIn)
	reach := p.seat.Rules.Reach() // With no window, no renewal is in a proof.
	if reach < rules.Hold || len(holders) < p.seat.Sizes().Need || p.list.Covered(item, countedIn) > 0 || p.list.Had(item, rules.Before(countedIn, reach)) == 0 {
		return holders, sources
	}
	if last, past := p.lastCopy(from, item, countedIn, holders); past {
		if count, _ := p.highest(slices.Clone(holders), sources); p.list.Had(item, last) >= count {
			return nil, sources
		}
	}
	return holders, sources
}

// lastCopy returns the epoch of some holders' latest delivery, if that is no longer fresh. The first holder nearly always shows that it is.
func (p *Prover) lastCopy(from Source, item evidence.Item, countedIn uint64, holders []member.Holder) (last uint64, past bool) {
	for _, holder := range holders {
		for _, h := range append([]member.Holder{holder}, holder.Others...) {
			reports := from.Reports(item, []member.Holder{h})
			if len(reports) == 0 || p.seat.Rules.Fresh(reports[0].Original(), countedIn) {
				return 0, false
			}
			last = max(last, p.seat.Rules.EpochOf(reports[0].Original()))
		}
	}
	return last, true
}
