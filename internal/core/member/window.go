package member

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Window has the reports that still count, though they are no longer fresh.
type Window interface {
	Counting(item evidence.Item, epoch uint64) ([]evidence.Report, params.Work)
	CaughtUp() bool
}

// StoredEpochs returns those of which the member has reports.
func (m *Member) StoredEpochs() []uint64 { return slices.Sorted(maps.Keys(m.indexes)) }

// StoredSince returns some of an epoch's reports, from a place in their order. They may be false.
func (m *Member) StoredSince(epoch uint64, from int) (reports []evidence.Report, next int) {
	x, slots := m.indexes[epoch], []*slot(nil)
	for next = from; next < min(x.slots, from+rules.MaxBatchReports); next++ {
		slots = append(slots, x.at(uint64(next+1)))
	}
	return m.recall(epoch, slots...).reports, next
}

// StoredOf counts the holders of an item whose reports are dated in an epoch, as far as a listing needs.
func (m *Member) StoredOf(item evidence.Item, epoch uint64) int {
	return m.indexes[epoch].holders(store.Key(item), m.seat.Sizes().Need)
}

// withWindow adds the window's holders to some that are in order.
func (m *Member) withWindow(fresh []Holder, item evidence.Item, countedIn uint64, wanted func(*slot, uint64) bool) (all []Holder) {
	kept, work := m.Window.Counting(item, countedIn)
	m.Checked += work
	for _, r := range kept {
		for ; len(fresh) > 0 && fresh[0].ID <= r.Holder; fresh = fresh[1:] {
			all = append(all, fresh[0])
		}
		h := Holder{ID: r.Holder, Ticket: r.Ticket(), Source: uint8(r.Source()), Old: !m.seat.Rules.Fresh(r, countedIn), kept: (*[evidence.Bytes]byte)(r.Evidence)}
		if wanted(&slot{holder: h.ID, source: h.Source}, m.seat.Rules.EpochOf(r)) {
			all = appendHolder(all, h)
		}
	}
	return append(all, fresh...)
}
