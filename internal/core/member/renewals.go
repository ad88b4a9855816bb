package member

// A renewal is stored, batched and signed for in the epoch of its own date, but under a key that names the epoch
// in which it is counted. So a lapsed one meets the reports of its original's epoch, and no others.

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// addRenewal ends add for one.
func (m *Member) addRenewal(h held, r evidence.Report) {
	if at, found := slices.BinarySearch(m.renewedIn, h.epoch); !found {
		m.renewedIn = slices.Insert(m.renewedIn, at, h.epoch)
	}
	g, need := role.Growth{Item: r.Item, Epoch: m.seat.Rules.CountedAs(r)}, m.seat.Sizes().Need
	if m.known(store.Key(g.Item), g.Epoch, need) >= need {
		m.out.Grown = append(m.out.Grown, g)
		m.indexes[h.epoch].watch(h.item)
	}
}

// RenewedIn returns, in order, the epochs in which the member has renewals.
func (m *Member) RenewedIn() []uint64 { return m.renewedIn }

// slotsDated returns an item's reports of an epoch, however late they came, in the order of holders.
func (m *Member) slotsDated(item, epoch uint64) (all []held) {
	reports, _ := m.indexes[epoch].count(item)
	all = slices.Grow(all, reports)
	for s := range m.indexes[epoch].of(item) {
		all = append(all, held{s, epoch})
	}
	for _, in := range m.renewedIn {
		for s := range m.indexes[in].of(store.RenewalKey(item, epoch)) {
			all = append(all, held{s, in})
		}
	}
	if len(all) > reports {
		slices.SortStableFunc(all, func(a, b held) int { return cmp.Compare(a.holder, b.holder) })
	}
	return all
}

// countDated returns about how many holders those have. It stops counting an index's at most.
func (m *Member) countDated(item, epoch uint64, most int) int {
	holders := m.indexes[epoch].holders(item, most)
	for _, in := range m.renewedIn {
		holders += m.indexes[in].holders(store.RenewalKey(item, epoch), most)
	}
	return holders
}
