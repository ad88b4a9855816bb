package member

import (
	"cmp"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Window has the reports that still count, though they are no longer fresh.
type Window interface {
	Counting(item evidence.Item, epoch uint64) ([]evidence.Report, params.Work)
	CaughtUp() bool
	HasAll(item evidence.Item, epoch uint64) bool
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
	return m.countDated(store.Key(item), epoch, m.seat.Sizes().Need)
}

// withWindow adds the window's holders to some that are in order.
func (m *Member) withWindow(fresh []Holder, item evidence.Item, countedIn uint64, wanted func(*slot, uint64) bool) (all []Holder) {
	kept, work := m.Window.Counting(item, countedIn)
	m.Checked += work
	if len(kept) == 0 {
		return fresh
	}
	for _, r := range kept {
		for ; len(fresh) > 0 && fresh[0].ID <= r.Holder; fresh = fresh[1:] {
			all = append(all, fresh[0])
		}
		h := Holder{ID: r.Holder, Ticket: r.Ticket(), Source: uint8(r.Source()), Old: !m.seat.Rules.Fresh(r, countedIn), kept: new(r.Evidence)}
		if wanted(&slot{holder: h.ID, source: h.Source}, m.seat.Rules.EpochOf(r)) {
			all = appendHolder(all, h)
		}
	}
	return append(all, fresh...)
}

// oncePerRelay makes one holder of a relay that has come back under a new id.
func (m *Member) oncePerRelay(holders []Holder) (relays []Holder) {
	relay := func(h Holder) roster.ID { return m.seat.Rules.Roster.LatestID(h.ID) }
	if !slices.ContainsFunc(holders, func(h Holder) bool { return relay(h) != h.ID }) {
		return holders
	}
	slices.SortStableFunc(holders, func(a, b Holder) int { return cmp.Compare(relay(a), relay(b)) })
	for _, h := range holders {
		if last := len(relays) - 1; last >= 0 && relay(relays[last]) == relay(h) { // The later id has the fresher report.
			earlier := relays[last]
			h.Others, earlier.Others = append(h.Others, earlier.Others...), nil
			h.Others, relays = append(h.Others, earlier), relays[:last]
		}
		relays = append(relays, h)
	}
	return relays
}
