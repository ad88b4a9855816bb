package prover

// A renewal makes its report fresh, so that it can complete a listing. But it is no new copy, and must not repeat one.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// worthProving is provable, but gives no holders whose proof would only repeat a listing.
func (p *Prover) worthProving(from Source, item evidence.Item, countedIn uint64) (holders []member.Holder, sources int) {
	holders, sources = p.provable(from, item, countedIn)
	reach := p.seat.Rules.Reach() // With no window, no renewal is in a proof.
	if reach < rules.Hold || len(holders) < p.seat.Sizes().Need || p.list.Covered(item, countedIn) > 0 {
		return holders, sources
	}
	if first := rules.Before(countedIn, reach); p.list.Had(item, first) == 0 && !p.lostEntriesOf(first) {
		return holders, sources
	}
	if last, past := p.lastCopy(from, item, countedIn, holders); past {
		if count, _ := p.highest(slices.Clone(holders), sources); p.list.Had(item, last) >= count || from == p.tally && p.leaveToJurors(item, last, count) {
			return nil, sources
		}
	}
	return holders, sources
}

func (p *Prover) lostEntriesOf(epoch uint64) bool {
	return p.LostDisk && epoch+rules.Retain < p.startedIn
}

// leaveToJurors is for a peer that cannot know whether a count was listed in the epoch of its last copy. Jurors go by a proof's epoch.
// So it has a debt made of that one's reports, if they prove as much, and says whether it has.
func (p *Prover) leaveToJurors(item evidence.Item, last uint64, count int) bool {
	if !p.lostEntriesOf(last) || p.now.Epoch >= last+rules.MaxLate/2 {
		return false
	}
	holders, sources := p.provable(p.tally, item, last)
	if need, _ := p.seat.Rules.Least(last); len(holders) < need {
		return false
	}
	then, _ := p.highest(holders, sources)
	if then >= count {
		p.awaitClose(p.now, role.Growth{Item: item, Epoch: last})
	}
	return then >= count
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
