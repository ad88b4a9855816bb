package member

import (
	"maps"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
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
	// Liars can make strays faster than they may be passed on, so those of holders who have few go first.
	// Of one holder's, each seat begins with those whose tickets name it, so in a backlog all pass on different reports.
	due     *flow.Ranked[stray]
	resting flow.FIFO[restingStray]
	passing flow.Bucket
	// Those that come due until lookAt are verified together.
	lookAt time.Duration
}

type stray struct {
	held
	passes int
}

type restingStray struct {
	stray
	rest role.Wait
}

func newStrays(seat role.Seat) strays {
	rate := params.PassRate * seat.PlannedMail()
	return strays{due: flow.NewRanked[stray](0), passing: flow.NewBucket(rate, max(2*rate, rules.MaxBatchReports))}
}

// takeStray takes a report of a logged batch, which may be one. Elsewhere than at the twin a pledge is a mere repeat.
func (m *Member) takeStray(epoch uint64, s *slot, pledged bool) {
	if (s.choice >= rules.Keepers || pledged && s.choice == 1) && !s.is(passedOn) {
		s.marks |= passedOn
		m.indexes[epoch].strays++
		m.indexes[epoch].accounts[s.holder].strays++
		m.queueStray(stray{held: held{s, epoch}})
	}
}

func (m *Member) queueStray(s stray) { m.strays.due.Push(m.strayPrice(s), 0, s, 0) }

// strayPrice goes by how many of its holder's will have been passed on when its lap ends. So holders have equal shares.
func (m *Member) strayPrice(s stray) float64 {
	if m.indexes[s.epoch] == nil {
		return 0
	}
	all, lap := m.indexes[s.epoch].account(s.holder).strays, m.distance(s.ticket)+m.seat.Seats()*s.passes
	return math.Log1p(float64(all) * float64(1+lap) / float64(m.seat.Seats()))
}

// passStrays passes on those that are due. It gives one up only once its epoch has surely closed: a clock may be put back.
func (m *Member) passStrays(now role.Moment) {
	if now.Mono < m.strays.lookAt {
		return
	}
	ss, passed := &m.strays, map[uint64][]*slot{}
	for ss.resting.Len() > 0 && ss.resting.Front().rest.Over(now) {
		m.queueStray(ss.resting.Pop().stray)
	}
	ss.due.Serve(now.Budget(params.TickReports), m.strayPrice, func(s stray, _ float64) bool {
		if ss.passing.Tokens(now.Mono) <= 0 {
			return false
		}
		if ss.lookAt = now.Mono + params.Heartbeat; now.Open(s.epoch) {
			ss.passing.Spend(now.Mono, float64(s.choice))
			passed[s.epoch] = append(passed[s.epoch], s.slot)
		}
		if ss.due.State("").Waiting > rules.MaxBatchReports { // Otherwise all seats have just passed the same ones.
			s.passes++
		}
		if now.Open(s.epoch) || !now.Connected || now.ClockIsWrong {
			ss.resting.Push(restingStray{s, m.seat.Wait(now, params.PassEvery(m.seat.EpochLength()))})
		}
		return true
	})
	if ss.due.State("").Waiting > 0 && ss.passing.Tokens(now.Mono) > 0 { // The tick was too short.
		ss.lookAt = now.Mono
	}
	for _, epoch := range slices.Sorted(maps.Keys(passed)) {
		bound, path := map[int][]evidence.Report{}, m.seat.Router.Place.Seat
		for _, r := range m.verified(m.recall(epoch, passed[epoch]...)) {
			assigned := m.seat.Rules.Assign(r.Item)
			for earlier := range int(m.choice(r.Item)) {
				bound[assigned.Committee(earlier)] = append(bound[assigned.Committee(earlier)], r)
			}
		}
		for _, committee := range slices.Sorted(maps.Keys(bound)) {
			for some := range slices.Chunk(bound[committee], rules.MaxBatchReports) {
				copies := wire.Message{Kind: wire.Copies, Period: m.seat.Rules.Period(epoch), Body: evidence.PackAll(some), Lazy: true}
				m.send(copies.Along(path, m.seat.Self, m.seat.Rules.Layout.At(committee, path)))
			}
		}
	}
}
