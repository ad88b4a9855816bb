package member

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// strays are the reports that this committee may have saved as a fallback. The item's other holders may be at
// an earlier committee, which was down or out of the holder's reach, and the holder may be gone for good.
// So a member passes them on to those committees, again and again while their epoch is open.
//
// All batched reports beyond their twins are strays. At a twin, only those that a batch pledges are, and its receipt saves no others.
type strays struct {
	fresh    []stray // since the last tick
	byHolder map[roster.ID]*circuit
	// Holders take turns, since liars can make strays faster than they may be passed on.
	turns   flow.Timers[roster.ID]
	passing flow.Bucket
}

// A circuit is one holder's strays, which the member goes through in laps. A lap begins
// with those whose tickets name its seat, so in a backlog all members are passing on different reports.
type circuit struct {
	// lap has those that are left of this lap, and rest those that wait for the next.
	lap, rest []stray
	// due is when the next lap may begin.
	due time.Duration
}

type stray struct {
	epoch    uint64
	distance int32
	holder   roster.ID
	ref      store.Ref
}

func newStrays(seat role.Seat) strays {
	rate := params.PassRate * float64(seat.Sizes().PlannedMail) * seat.Rules.Rate()
	return strays{byHolder: map[roster.ID]*circuit{}, passing: flow.NewBucket(rate, max(rate, rules.MaxBatchReports))}
}

// addStray takes a report that has just become one.
func (m *Member) addStray(epoch uint64, r evidence.Report, ref store.Ref) {
	m.indexes[epoch].strays++
	m.strays.fresh = append(m.strays.fresh, stray{epoch, int32(m.distance(r)), r.Holder, ref})
}

// takeStrays finds those of a logged batch.
func (m *Member) takeStrays(epoch uint64, b *rules.Batch) {
	for i, r := range b.Reports {
		if !m.isPledge(b, i) && m.choice(r.Item) < rules.Keepers {
			continue
		}
		if s := m.slotOf(epoch, r); s != nil && !s.stray() {
			s.spread |= passedOn
			m.addStray(epoch, r, s.ref)
		}
	}
}

// isPledge says whether a batch pledges its i'th report. Elsewhere than at the twin that is a mere repeat.
func (m *Member) isPledge(b *rules.Batch, i int) bool {
	return rules.Pledges(b.Reports, i) && m.choice(b.Reports[i].Item) == 1
}

// passStrays passes on those that are due, and the fresh ones at once if that leaves room.
func (m *Member) passStrays(now role.Moment) {
	s, due := &m.strays, now.Mono+params.PassEvery(m.seat.EpochLength())
	looks := now.Budget(params.TickReports)
	for ; looks > 0 && s.turns.Due(now.Mono) && s.passing.Tokens(now.Mono) > 0; looks-- {
		holder := s.turns.Pop()
		c := s.byHolder[holder]
		if len(c.lap) == 0 {
			c.lap, c.rest, c.due = c.rest, nil, due
			slices.SortFunc(c.lap, func(a, b stray) int { return cmp.Compare(a.distance, b.distance) })
		}
		if next := c.lap[0]; !m.isOver(now, next.epoch) {
			m.passStray(now, next)
			c.rest = append(c.rest, next)
		}
		switch c.lap = c.lap[1:]; {
		case len(c.lap) > 0:
			s.turns.Set(now.Mono, holder)
		case len(c.rest) > 0:
			c.lap = nil
			s.turns.Set(max(now.Mono, c.due), holder)
		default:
			delete(s.byHolder, holder)
		}
	}
	for _, fresh := range s.fresh {
		if m.isOver(now, fresh.epoch) {
			continue
		}
		if looks--; looks > 0 && s.passing.Tokens(now.Mono) > 0 {
			m.passStray(now, fresh)
		}
		if s.byHolder[fresh.holder] == nil {
			s.byHolder[fresh.holder] = &circuit{}
			s.turns.Set(due, fresh.holder)
		}
		s.byHolder[fresh.holder].rest = append(s.byHolder[fresh.holder].rest, fresh)
	}
	s.fresh = nil
}

// isOver says whether an epoch has surely closed. A clock that the neighbours do not bear out may yet be put back.
func (m *Member) isOver(now role.Moment, epoch uint64) bool {
	return m.indexes[epoch] == nil || !now.Open(epoch) && now.Connected && !now.ClockIsWrong
}

func (m *Member) passStray(now role.Moment, s stray) {
	if !now.Open(s.epoch) {
		return
	}
	reports := m.verified(m.recall(s.epoch, s.ref))
	if len(reports) == 0 {
		return
	}
	assigned, path := m.seat.Rules.Assign(reports[0].Item), m.seat.Router.Place.Seat
	copies := wire.Message{Kind: wire.Copies, Period: m.seat.Rules.Period(s.epoch), Body: evidence.PackAll(reports), Lazy: true}
	for earlier := range m.choice(reports[0].Item) {
		m.strays.passing.Spend(now.Mono, 1)
		m.send(copies.Along(path, m.seat.Self, m.seat.Rules.Layout.At(assigned.Committee(earlier), path)))
	}
}
