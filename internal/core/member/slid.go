package member

// Reports slide beyond their twin wherever one of its members is down, so nearly all do, and nearly all for nothing.
// A later fallback's member therefore only logs what no holder has asked it to save. It batches an item's once that wakes.

import (
	"math"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
)

// rests says whether Copies of a slot's item need no batch.
func (m *Member) rests(epoch uint64, s *slot) bool {
	return s.choice >= rules.Keepers && !m.indexes[epoch].first(s.item).is(awake)
}

// wakeSlid wakes an item that this committee may have to count: a mate has batched some of its reports, or this
// member alone knows of more holders than the list has.
func (m *Member) wakeSlid(g role.Growth, item uint64) {
	known, listed := m.known(item, g.Epoch, math.MaxInt), float64(m.list.Covered(g.Item, g.Epoch))*m.seat.Rules.Rate()
	wakes := known >= min(m.seat.Sizes().Need, params.FewHolders) && float64(known) > listed
	for epoch := g.Epoch - 1; epoch <= g.Epoch+1; epoch++ {
		for s := range m.indexes[epoch].of(item) {
			wakes = wakes || s.is(inBatch)
		}
	}
	for epoch := g.Epoch - 1; epoch <= g.Epoch+1 && wakes; epoch++ {
		x := m.indexes[epoch]
		for s := range x.of(item) {
			if x.first(item).marks |= awake; !s.is(inBatch) {
				x.leftovers = append(x.leftovers, s)
			}
		}
	}
}
