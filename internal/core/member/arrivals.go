package member

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// An arrival is a report that waits for this member's turn: to be batched, or for a receipt.
//
// The member on its holder's own path is always sent a report, and batches it. The others' copies are spares.
type arrival struct {
	report evidence.Report
	epoch  uint64
	path   int
	// loudness is its holder's price, and price is its place in this member's queue.
	loudness, price float64
	// spare is for how long it is left to the members before this one.
	spare role.Wait
	want  want
	// owed says that this member gives a receipt even if the batch is another's.
	owed bool
	// pledge says that this is the twin, and that the holder has asked it for a receipt.
	pledge bool
}

// want is what a report's sender wants. An arrival that wants more takes the place of one that waits.
type want uint8

const (
	wantsNothing want = iota
	wantsKeeping
	wantsReceipt // It came from its holder, so one can go back down the path.
	wantsReceiptSoon
	wantsOverdueReceipt
)

// needsBatch says whether none that the member has will do for a report with this slot.
func (a arrival) needsBatch(s *slot) bool { return s == nil || !s.batched() || a.pledge && !s.stray() }

// mayBeOnItsWay says that another member should have batched it, and its holder has not yet asked.
func (a arrival) mayBeOnItsWay() bool { return a.spare != role.Wait{} && a.want < wantsReceiptSoon }

// lags says that the member lacks batches which most of its mates have. To batch spares then would only make those later.
func (m *Member) lags(now role.Moment) bool {
	ahead := 0
	for _, mate := range m.seat.Router.Mates {
		if m.heard(mate) && !m.Batches.Level(now.Mono, mate) {
			ahead++
		}
	}
	return 2*ahead > len(m.seat.Router.Mates)
}

// places returns how many it takes in a batch.
func (a arrival) places() int {
	if a.pledge {
		return 2
	}
	return 1
}

// enqueue has a report wait for this member's turn, if there may be anything to do for it then.
func (m *Member) enqueue(now role.Moment, link roster.ID, a arrival) {
	s := m.slotOf(a.epoch, a.report)
	if s == nil {
		return
	}
	known := s.holds(a.report)
	asked, batched := a.want == wantsReceiptSoon, known && !a.needsBatch(s)
	// The author of a batch that has only just come is still gathering its signatures.
	if asked && batched && now.Progress() > m.indexes[a.epoch].batchOf(s.ref).came+params.SealHops*hop(now) {
		a.want = wantsOverdueReceipt
	}
	if known && s.queued >= a.want {
		return
	}
	if a.want == wantsKeeping && m.rests(a.epoch, a.report.Item) {
		return
	}
	rank := m.rank(a.report.Holder)
	if a.owed = a.want >= wantsReceipt && rank == 0 || a.want == wantsOverdueReceipt; batched && !a.owed {
		return
	}
	a.loudness = m.loudness.Price(now.Mono, []roster.ID{a.report.Holder})
	if batched || !known {
		m.repeats.Raise(now.Mono, link)
		a.loudness = max(a.loudness, m.repeats.Price(now.Mono, []roster.ID{link}))
	}
	if a.price = a.loudness; rank > 0 { // So a full queue drops spares first.
		a.price += math.Log1p(float64(m.distance(a.report)))
	}
	urgent := asked || now.Mono >= m.idleAt
	if leftover := link == m.seat.Self; !batched && rank > 0 && !leftover {
		a.spare = m.spareWait(now, rank, urgent)
	}
	a.report.Evidence = bytes.Clone(a.report.Evidence) // Or it would keep its whole message in memory.
	if urgent && known && !batched {
		m.urgent.Add(a.spare, a)
	}
	if known {
		s.queued = a.want
	}
	for _, dropped := range m.arrivals.Push(a.price, 0, a, waitingBytes) {
		m.dequeue(dropped)
	}
}

func (m *Member) dequeue(a arrival) {
	if s := m.exact(a.epoch, a.report); s != nil && s.queued == a.want {
		s.queued = wantsNothing
	}
}

// hop returns about how long a mate takes to act on a message.
func hop(now role.Moment) time.Duration {
	if now.Pressed { // Heartbeats pass every queue, so their round trip does not show it.
		return params.LateMessage + now.RoundTrip/2
	}
	return params.Tick + now.RoundTrip/2
}

// rank returns how many seats this member is after the one on a holder's own path.
func (m *Member) rank(holder roster.ID) int {
	layout := m.seat.Rules.Layout
	own, _ := layout.Place(holder)
	first, _ := layout.Place(layout.At(m.seat.Committee(), own.Seat))
	return (m.seat.Router.Place.Seat + m.seats() - first.Seat) % m.seats()
}

func (m *Member) seats() int { return len(m.seat.Router.Mates) + 1 }

// spareWait lasts until the first member's batch should have come. The others then step in one by one,
// so that few batch the same report however long batches take to arrive.
func (m *Member) spareWait(now role.Moment, rank int, urgent bool) role.Wait {
	const seatsPerHop = 3 // About one of those has the report.
	wait := 2*hop(now) + time.Duration(rank-1)*hop(now)/seatsPerHop
	first := (m.seat.Router.Place.Seat + m.seats() - rank) % m.seats()
	if !urgent && m.heard(m.seat.Rules.Layout.At(m.seat.Committee(), first)) {
		_, untilNext := m.turnOf(now, first)
		wait += untilNext
	}
	return m.seat.Wait(now, wait)
}

// enqueueLeftovers has some wait for a batch. Liars may have given their holders receipts, and this may be the only honest copy.
func (m *Member) enqueueLeftovers(now role.Moment) {
	room := now.Budget(params.TickReports) / 4
	for _, epoch := range slices.Sorted(maps.Keys(m.indexes)) {
		x := m.indexes[epoch]
		if x.replayed && now.Open(epoch) {
			x.leftovers, x.replayed = x.where(func(s slot) bool { return !s.batched() }), false
		}
		if some := x.leftovers[:min(room, len(x.leftovers))]; len(some) > 0 && now.Open(epoch) {
			x.leftovers, room = x.leftovers[len(some):], room-len(some)
			for _, r := range m.charge(now, m.verified(m.recall(epoch, some...))) {
				m.enqueue(now, m.seat.Self, arrival{report: r, epoch: epoch, want: wantsKeeping})
			}
		}
	}
}

// distance returns how many seats this member is after the one that a report's ticket names. Most
// members have the same backlog, and would all batch the same part of it if they all had the same prices.
func (m *Member) distance(r evidence.Report) int {
	seats := m.seats()
	return (m.seat.Router.Place.Seat + seats - int(uint32(r.Ticket())%uint32(seats))) % seats
}
