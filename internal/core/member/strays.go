package member

import (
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
// All reports beyond their twins are strays. At a twin, only those that a batch pledges are, and its receipt saves no others.
type strays struct {
	fresh    []stray // since the last tick
	byHolder map[roster.ID]*flow.FIFO[stray]
	// Holders take turns, since liars can make strays faster than they may be passed on.
	turns   flow.Timers[roster.ID]
	passing flow.Bucket
}

type stray struct {
	epoch  uint64
	due    time.Duration
	holder roster.ID
	ref    store.Ref
}

func newStrays(seat role.Seat) strays {
	rate := params.PassRate * float64(seat.Sizes().PlannedMail) * seat.Rules.Rate()
	return strays{byHolder: map[roster.ID]*flow.FIFO[stray]{}, passing: flow.NewBucket(rate, max(rate, rules.MaxBatchReports))}
}

// takePledges makes strays of the reports that a logged batch pledges.
func (m *Member) takePledges(epoch uint64, b *rules.Batch) {
	for i, r := range b.Reports {
		if !m.isPledge(b, i) {
			continue
		}
		if s, stored := m.indexes[epoch].get(store.Key(r.Item), r.Holder); stored && !s.stray {
			s.stray = true
			m.indexes[epoch].strays++
			m.indexes[epoch].put(store.Key(r.Item), s)
			m.strays.fresh = append(m.strays.fresh, stray{epoch: epoch, holder: r.Holder, ref: s.ref})
		}
	}
}

// isPledge says whether a batch pledges its i'th report. Elsewhere than at the twin that is a mere repeat.
func (m *Member) isPledge(b *rules.Batch, i int) bool {
	return b.Pledges(i) && m.choice(b.Reports[i].Item) == 1
}

// passStrays passes on those that are due, and the fresh ones at once if that leaves room.
func (m *Member) passStrays(now role.Moment) {
	s, due := &m.strays, now.Mono+params.PassEvery(m.seat.EpochLength())
	looks := now.Budget(params.TickReports)
	for ; looks > 0 && s.turns.Due(now.Mono) && s.passing.Tokens(now.Mono) > 0; looks-- {
		holder := s.turns.Pop()
		queue := s.byHolder[holder]
		if next := queue.Pop(); !m.isOver(now, next.epoch) {
			m.passStray(now, next)
			next.due = due
			queue.Push(next)
		}
		for queue.Len() > 0 && m.isOver(now, queue.Front().epoch) {
			queue.Pop()
		}
		if queue.Len() == 0 {
			delete(s.byHolder, holder)
		} else {
			s.turns.Set(max(now.Mono, queue.Front().due), holder)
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
			s.byHolder[fresh.holder] = &flow.FIFO[stray]{}
			s.turns.Set(due, fresh.holder)
		}
		fresh.due = due
		s.byHolder[fresh.holder].Push(fresh)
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
	packed, intact := m.disk.Read(s.epoch, s.ref)
	if !intact {
		return
	}
	reports, _ := evidence.Unpack(packed) // These are the bytes that index was given.
	assigned, path := m.seat.Rules.Assign(reports[0].Item), m.seat.Router.Place.Seat
	copies := wire.Message{Kind: wire.Copies, Period: m.seat.Rules.Period(s.epoch), Body: packed, Lazy: true}
	for earlier := range m.choice(reports[0].Item) {
		m.strays.passing.Spend(now.Mono, 1)
		m.send(copies.Along(path, m.seat.Self, m.seat.Rules.Layout.At(assigned.Committee(earlier), path)))
	}
}
