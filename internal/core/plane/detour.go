package plane

// This file is rule 3. Holders of one item find the same members silent, so their reports meet in the next committee.

import (
	"math/bits"
	"slices"
)

// detour looks at the rows that have come since it last did, and at all recent ones if another peer has fallen silent.
func (p *Plane) detour() {
	if !p.now.Connected {
		return
	}
	var silent []int
	for _, l := range p.streams {
		if !l.mate && !p.Links.Heard(p.now.Mono, l.id) {
			silent = append(silent, l.committee)
		}
	}
	anew := slices.ContainsFunc(silent, func(committee int) bool { return !slices.Contains(p.silent, committee) })
	p.silent = silent
	for _, t := range slices.Clone(p.loaded) {
		if anew {
			t.detoured = 0
		}
		for ; len(silent) > 0 && p.recent(t.epoch) && t.detoured < len(t.rows) && p.work > 0; t.detoured++ {
			p.work -= 8 * skipWork
			if marks := p.detourOf(&t.rows[t.detoured]); marks != 0 {
				p.mark(t, t.find(t.rows[t.detoured].name), marks)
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
