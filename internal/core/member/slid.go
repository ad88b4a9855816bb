package member

// Reports slide beyond their twin wherever one of its members is silent, so nearly all do, and nearly all for nothing.
// A later fallback's member therefore only logs what no holder has asked it to save. It batches an item's once that wakes.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// rests says whether Copies of an item need no batch.
func (m *Member) rests(epoch uint64, item evidence.Item) bool {
	_, awake := m.indexes[epoch].awake[m.key(item)]
	return !awake && m.choice(item) >= rules.Keepers
}

// wakeSlid wakes an item that this committee may have to count: a mate has batched some of its reports, or this
// member alone knows of more holders than the list has.
func (m *Member) wakeSlid(now role.Moment, g Growth, known int) {
	item := m.key(g.Item)
	if _, awake := m.indexes[g.Epoch].awake[item]; awake {
		return
	}
	listed := float64(m.list.Covered(g.Item, g.Epoch)) * m.seat.Rules.Rate()
	wakes := known >= min(m.seat.Sizes().Need, params.FewHolders) && float64(known) > listed
	for epoch := g.Epoch - 1; epoch <= g.Epoch+1; epoch++ {
		wakes = wakes || slices.ContainsFunc(m.indexes[epoch].slots(item), slot.batched)
	}
	for epoch := g.Epoch - 1; epoch <= g.Epoch+1 && wakes; epoch++ {
		x := m.indexes[epoch]
		for _, s := range x.slots(item) {
			if x.awake[item] = struct{}{}; !s.batched() {
				x.leftovers = append(x.leftovers, s.ref)
			}
		}
	}
}
