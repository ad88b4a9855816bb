package plane

// Shelves outlast their window, so that a late report still meets those that came with it. This file says for how long.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Expire drops the shelves that are over, given an epoch that has surely begun.
func (p *Plane) Expire(surely uint64) {
	first := p.horizon(surely)
	if first <= p.oldest {
		return
	}
	p.oldest = first
	p.Shelves.Drop(first)
	gone := func(t *table) bool { return t.epoch < first }
	for _, tables := range []*[]*table{&p.tables, &p.loaded, &p.loading, &p.owing} {
		*tables = slices.DeleteFunc(*tables, gone)
	}
}

// Keeps says whether the peer still has a shelf for reports of some date, or would make one.
func (p *Plane) Keeps(dated uint64) bool { return dated >= p.oldest }

// horizon returns the first epoch to keep. The shelves before the window have a budget of the index. As many go as make the disk tight.
func (p *Plane) horizon(surely uint64) uint64 {
	reach := p.seat.Rules.Reach()
	first := rules.Before(surely, reach+rules.MaxLate)
	window, _ := p.search(rules.Before(surely, reach+rules.Retain+1))
	over := -p.memoryFor(lateReports)
	for _, t := range p.tables[:window] {
		over += p.Shelves.KeptOn(t.epoch)
	}
	overBytes := p.Shelves.Bytes() - p.Budget/8*tight
	for _, t := range p.tables[:window] {
		crowded := over > 0 || overBytes >= 0
		if t.epoch >= first && (!crowded || p.isOwed(t)) {
			break
		}
		first, over = max(first, t.epoch+1), over-p.Shelves.KeptOn(t.epoch)
		overBytes -= int64(p.Shelves.End(t.epoch))
	}
	return first
}

// noteUnsaved has the prover look at the late reports of a seal, even if this disk is too new to know what was listed then.
func (p *Plane) noteUnsaved(t *table, reports []evidence.Report) {
	if p.recent(t.epoch) {
		return
	}
	for _, r := range reports {
		if p.found = p.Shelves.Latest(r.Item, p.seat.Sizes().Need, p.found[:0]); len(p.found) >= p.seat.Sizes().Need {
			p.out.Grown = append(p.out.Grown, role.Growth{Item: r.Item, Epoch: t.epoch, Holder: r.Holder, Unsaved: true})
		}
	}
}

// memoryFor returns how much of some bound on memory the peer has. One among very many needs most of its own for the roster and the list.
func (p *Plane) memoryFor(most int) int {
	const many, share = 10_000, 8
	if p.seat.Rules.Roster.Len() > many {
		return most / share
	}
	return most
}

// isOwed says whether a shelf may have own reports that can still be saved. Their committees have horizons too, so the peer
// gives up on those that have had all their tries, once it has been connected for an epoch.
func (p *Plane) isOwed(t *table) bool {
	refused := t.resting && p.now.Mono > p.cutAt+p.seat.EpochLength()
	return !p.summed(t) || t.unsaved > 0 && !refused
}
