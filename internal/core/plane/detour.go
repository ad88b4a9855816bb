package plane

// This file is rule 3. Holders of one item find the same members silent, so their reports meet in the next committee.

import (
	"math/bits"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// detour looks at the rows that have come since it last did, and at all recent ones if another peer has fallen silent.
func (p *Plane) detour() {
	if !p.now.Connected {
		return
	}
	var silent []int
	var blocked way
	for _, l := range p.streams {
		if !l.mate && !p.Links.Heard(p.now.Mono, l.id) {
			silent, blocked = append(silent, l.committee), blocked|l.way()
		}
	}
	anew := slices.ContainsFunc(silent, func(committee int) bool { return !slices.Contains(p.silent, committee) })
	p.silent = silent
	for _, t := range slices.Clone(p.loaded) {
		if anew {
			t.detoured = 0
		}
		for ; len(silent) > 0 && p.recent(t.epoch) && t.detoured < t.size() && p.work > 0; t.detoured++ {
			if t.ways[t.detoured]&blocked == 0 {
				continue
			}
			p.work -= 8 * skipWork
			if marks := p.detourOf(t.row(t.detoured)); marks != 0 && !p.mark(t, t.find(t.row(t.detoured).name), marks) {
				break // The disk is behind, so it is tried again in the next beat.
			}
		}
	}
}

// detourOf returns the marks that take a row past the silent peers, or 0.
func (p *Plane) detourOf(r *row) (marks Marks) {
	bound := r.marks & toAny
	blocked := bound & r.places.where(func(committee int) bool { return slices.Contains(p.silent, p.steps[committee]) })
	if blocked == 0 || r.marks.has(Slow) {
		return 0
	}
	beside := r.places.where(func(committee int) bool { return p.steps[committee] == committee })
	if blocked.has(^beside) {
		marks |= Around
	}
	if next := Marks(1) << bits.Len(uint(bound)); (blocked & beside).has(next >> 1) {
		marks |= next
	}
	return marks
}

// nearer says whether one committee is fewer steps from a third than another is.
func (p *Plane) nearer(one, other, to int) bool {
	layout := p.seat.Rules.Layout
	for one != to && other != to {
		one, other = layout.Toward(one, to), layout.Toward(other, to)
	}
	return other != to
}

// vias returns the peers through which a routed message can take a detour to a committee, in a random order.
func (p *Plane) vias(to int) (ids []roster.ID) {
	for _, i := range p.Random.Perm(len(p.active)) {
		l := p.active[i]
		admitted := !p.seated() || p.seat.Router.IsNeighbour(l.id) && !l.mate && l.committee != to
		if admitted && l.committee != nowhere && p.heard(l.id) {
			ids = append(ids, l.id)
		}
	}
	return ids
}

// askThroughVia returns the header of an Ask that takes a detour, if it can. A peer that has left has no other way.
func (p *Plane) askThroughVia(a *ask, committee int) (ways []wire.Message) {
	layout := p.seat.Rules.Layout
	for _, via := range lo.Slice(p.vias(committee), 0, 1) {
		path := layout.PlaceOf(via).Seat
		m := wire.Message{Kind: wire.Ask, Period: p.seat.Rules.Period(a.table.epoch)}
		ways = append(ways, m.Along(path, p.seat.Self, layout.At(committee, path)).Through(via))
	}
	return ways
}

// A detoured item has come to this spare more than once.
type detoured struct {
	item    evidence.Item
	epoch   uint64
	recount bool
}

func (p *Plane) noteDetoured(item evidence.Item, epoch uint64) {
	if p.detoured.Len() < maxAsked {
		p.detoured.Set(p.now.Mono, detoured{item: item, epoch: epoch})
	}
}

// shareDetoured has a spare tell its mates of an item, if it has more holders than the list shows, and from then on.
// The holders' reports may have taken different paths, so that no one member has them all.
func (p *Plane) shareDetoured() {
	done := map[detoured]bool{}
	for p.detoured.Due(p.now.Mono) && p.work > 0 {
		d := p.detoured.Pop()
		if done[d] {
			continue
		}
		done[d] = true
		holders, shared := map[roster.ID]bool{}, false
		for _, r := range p.keptRows(d.item) {
			holders[r.holder], shared = true, shared || r.table.find(r.name).marks.has(Shared)
		}
		switch listed := p.Listed(d.item, d.epoch); {
		case shared || len(holders) > listed && (listed == 0 || d.recount):
			if !lo.EveryBy(p.keptRows(d.item), func(r keptRow) bool { return p.mark(r.table, r.table.find(r.name), Shared|Slow) }) {
				p.detoured.Set(p.now.Mono+beat, d)
			}
		case len(holders) > listed: // The home may be about to recount it.
			p.detoured.Set(p.now.Mono+p.seat.EpochLength()*3/4, detoured{d.item, d.epoch, true})
		}
	}
}

type keptRow struct {
	table  *table
	name   Name
	holder roster.ID
}

// keptRows returns an item's recent rows that are bound for this peer's committee.
func (p *Plane) keptRows(item evidence.Item) (rows []keptRow) {
	for _, place := range p.Shelves.Find(item, nil) {
		t := p.table(place.Epoch)
		if !p.recent(place.Epoch) || !p.open(t) {
			continue
		}
		p.work -= rowWork
		report, intact := p.read(place.Epoch, place.At)
		if r := t.find(NameOf(report)); intact && r != nil && r.marks.has(keeper) {
			rows = append(rows, keptRow{t, r.name, place.Holder})
		}
	}
	return rows
}
