package member

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// batcher is what waits for the member's turns.
//
// The member on a holder's own path is always sent a report, and batches it. The others' copies are spares.
type batcher struct {
	// waiting has the arrivals that are in no batch, and urgent those again that are worth an extra turn, as far as haste allows.
	waiting []arrival
	dropped uint64
	urgent  role.Waits[arrival]
	haste   flow.Bucket
	// asks has those that need only a receipt. Anyone can repeat another's report, so links take turns.
	asks *flow.Fair[arrival]
	// batching bounds the reports that it batches, and answering the asks that it serves.
	batching, answering flow.Bucket
	turn                int64 // the last that it has finished
	// idleAt is from when a report would gain nothing by waiting for others.
	idleAt time.Duration
}

// An arrival is a report that waits for this member's turn.
type arrival struct {
	report evidence.Report
	slot   *slot // which may have another report of the same holder
	epoch  uint64
	path   int
	from   flow.Sender
	// spare is for how long it is left to the members before this one.
	spare role.Wait
	// loudness is its holder's, and price its place in a backlog.
	loudness, price float32
	want            want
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
)

const maxWaiting = params.WaitingBytes / waitingBytes

func newBatcher(seats int, l limits) batcher {
	return batcher{
		asks:     flow.NewFair[arrival](params.WaitingBytes / 4),
		batching: flow.NewBucket(l.perSecond, l.burst), answering: flow.NewBucket(l.perSecond/leastPrice, l.burst/leastPrice),
		haste: flow.NewBucket(params.ExtraTurns/float64(seats), params.ExtraTurnBurst),
	}
}

func (a *arrival) needsBatch() bool { return !a.slot.is(inBatch) || a.pledge && !a.slot.is(passedOn) }

func (a *arrival) isSpare() bool { return a.spare != role.Wait{} }

// enqueue has a report wait for this member's turn, if there may be anything to do for it then.
func (m *Member) enqueue(now role.Moment, a arrival) {
	if a.want == wantsKeeping && m.rests(a.epoch, a.slot) {
		return
	}
	rank, repeat := m.rank(a.report.Holder), !a.needsBatch() || !a.slot.holds(a.report)
	if owed := a.want == wantsReceiptSoon || a.want == wantsReceipt && rank == 0; repeat && !owed || !repeat && a.slot.queued >= a.want {
		return
	}
	a.report.Evidence = bytes.Clone(a.report.Evidence) // Or it would keep its whole message in memory.
	if repeat {
		if m.ask(a); a.want == wantsReceiptSoon && m.owesPatiently(a.report.Holder) { // A client may have begun to wait.
			m.urgent.Add(role.Wait{}, a)
		}
		return
	}
	urgent := a.want == wantsReceiptSoon || now.Mono >= m.idleAt
	if leftover := a.from.Link == m.seat.Self; rank > 0 && !leftover {
		a.spare = m.spareWait(now, rank, urgent)
	}
	if urgent {
		m.urgent.Add(a.spare, a)
	}
	if a.slot.queued, m.waiting = a.want, append(m.waiting, a); len(m.waiting) > maxWaiting*5/4 {
		m.sortOut(now)
	}
}

func (m *Member) ask(a arrival) {
	if !a.slot.is(asked) {
		a.slot.marks |= asked
		for _, dropped := range m.asks.Push(a.from, a, waitingBytes) {
			dropped.slot.marks &^= asked
		}
	}
}

// enqueueLeftovers has some wait for a batch. Liars may have given their holders receipts, and this may be the only honest copy.
func (m *Member) enqueueLeftovers(now role.Moment, epoch uint64, x *index) {
	for room := now.Budget(params.TickReports) / 4; room > 0 && len(x.leftovers) > 0; x.leftovers = x.leftovers[1:] {
		if s := x.leftovers[0]; !s.is(inBatch | void) {
			for _, r := range m.recall(epoch, s).reports {
				m.loudness.Raise(now.Mono, r.Holder)
				m.enqueue(now, arrival{report: r, slot: s, epoch: epoch, from: flow.Sender{Link: m.seat.Self}, want: wantsKeeping})
			}
			room--
		}
	}
}

// rank returns how many seats this member is after the one on a holder's own path.
func (m *Member) rank(holder roster.ID) int {
	layout := m.seat.Rules.Layout
	first, _ := layout.Place(layout.At(m.seat.Committee(), layout.PlaceOf(holder).Seat))
	return (m.seat.Router.Place.Seat + m.seat.Seats() - first.Seat) % m.seat.Seats()
}

// distance returns how many seats this member is after the one that a ticket names. Most
// members have the same backlog, and would all batch the same part of it if they all had the same prices.
func (m *Member) distance(t evidence.Ticket) int {
	return (m.seat.Router.Place.Seat + m.seat.Seats() - int(uint32(t)%uint32(m.seat.Seats()))) % m.seat.Seats()
}

// spareWait lasts until the first member's batch should have come. The others then step in one by one,
// so that few batch the same report however long batches take to arrive.
func (m *Member) spareWait(now role.Moment, rank int, urgent bool) role.Wait {
	const seatsPerHop = 3 // About one of those has the report.
	// Heartbeats pass every queue, so their round trip does not show those.
	hop := params.Tick + now.RoundTrip/2 + now.Slow(params.LateMessage) - params.LateMessage
	wait := 2*hop + time.Duration(rank-1)*hop/seatsPerHop
	first := (m.seat.Router.Place.Seat + m.seat.Seats() - rank) % m.seat.Seats()
	if !urgent && m.heard(m.seat.Rules.Layout.At(m.seat.Committee(), first)) {
		_, untilNext := m.turnOf(now, first)
		wait += untilNext
	}
	return m.seat.Wait(now, wait)
}

// turnOf returns the number of a seat's latest turn. That comes at its slot, when its path has just brought its reports.
func (m *Member) turnOf(now role.Moment, seat int) (turn int64, untilNext time.Duration) {
	every := params.Turn(m.seat.EpochLength())
	if now.Pressed && now.Crowded { // That saves hardly any bytes.
		every *= 2
	}
	at := time.Duration(now.Wall.UnixNano()) - route.Slot(seat)
	return int64(at / every), every - at%every
}

// sortOut leaves waiting only what still needs a batch. If much of that is due, it puts the cheapest first, and drops the dearest.
func (m *Member) sortOut(now role.Moment) {
	ripe := 0
	m.waiting = slices.DeleteFunc(m.waiting, func(a arrival) bool {
		if a.slot.queued != a.want { // Another has taken its place.
			return true
		}
		if a.needsBatch() && now.Open(a.epoch) {
			if a.spare.Over(now) {
				ripe++
			}
			return false
		}
		if a.slot.queued = wantsNothing; a.want >= wantsReceipt && !a.isSpare() { // The batch may be a liar's.
			m.ask(a)
		}
		return true
	})
	if ripe <= rules.MaxBatchReports && len(m.waiting) <= maxWaiting {
		return
	}
	for i := range m.waiting {
		a := &m.waiting[i]
		a.loudness = float32(m.price(now, a.report.Holder))
		if a.price = a.loudness; a.isSpare() {
			a.price += float32(math.Log1p(float64(m.distance(a.slot.ticket))))
		}
	}
	sortByPrice(m.waiting)
	for len(m.waiting) > maxWaiting {
		last := len(m.waiting) - 1
		m.waiting[last].slot.queued, m.dropped = wantsNothing, m.dropped+1
		m.waiting = slices.Delete(m.waiting, last, last+1)
	}
}

// sortByPrice keeps the order of those whose prices are within an eighth of each other.
func sortByPrice(arrivals []arrival) {
	var byPrice [128][]int32
	for i := range arrivals {
		eighths := min(int(8*arrivals[i].price), len(byPrice)-1)
		byPrice[eighths] = append(byPrice[eighths], int32(i))
	}
	unsorted := slices.Clone(arrivals)
	for to, from := range slices.Concat(byPrice[:]...) {
		arrivals[to] = unsorted[from]
	}
}

// hurries says whether the member takes an extra turn now.
func (m *Member) hurries(now role.Moment) bool {
	wanted := false
	for a, due := m.urgent.Pop(now); due; a, due = m.urgent.Pop(now) {
		wanted = wanted || a.needsBatch() || a.slot.is(asked) && !a.isSpare()
	}
	if wanted = wanted && m.haste.Take(now.Mono); wanted && now.Tempo > 1 {
		m.haste.Spend(now.Mono, now.Tempo*now.Tempo-1)
	}
	return wanted
}

// AwaitsBatches says whether the next tick would gain by having all that mates have sent.
func (m *Member) AwaitsBatches(now role.Moment) bool {
	turn, _ := m.turnOf(now, m.seat.Router.Place.Seat)
	return turn != m.turn || m.questions.rolling.Len()+m.questions.fetching.Len() > 0 ||
		slices.ContainsFunc(m.unsigned, func(s *askedSeal) bool { return !s.Patient && len(s.lacking) > 0 })
}

// mates counts those that are heard, and of which something is true.
func (m *Member) mates(are func(roster.ID) bool) int {
	return lo.CountBy(m.seat.Router.Mates, func(mate roster.ID) bool { return m.heard(mate) && are(mate) })
}

// takeTurn batches the reports that need it, and seals all the batches for which the member owes receipts.
func (m *Member) takeTurn(now role.Moment) {
	turn, _ := m.turnOf(now, m.seat.Router.Place.Seat)
	hurried := m.hurries(now)
	if !hurried && turn == m.turn {
		return
	}
	m.sortOut(now)
	// If it lacks batches which most of its mates have, to batch spares would only make those later.
	lags := now.Pressed && 2*m.mates(func(mate roster.ID) bool { return !m.Batches.Level(now.Mono, mate) }) >= m.seat.Seats()
	due, room := map[uint64][]arrival{}, now.Budget(params.TickReports)
	m.waiting = slices.DeleteFunc(m.waiting, func(a arrival) bool {
		if room == 0 || !a.spare.Over(now) || lags && a.isSpare() && a.want < wantsReceiptSoon || !m.batching.Take(now.Mono) {
			return false
		}
		due[a.epoch], a.slot.queued, room = append(due[a.epoch], a), wantsNothing, room-1
		return true
	})
	for _, a := range m.answer(now) {
		due[a.epoch] = append(due[a.epoch], a)
	}
	if m.turn = turn; room == 0 || m.asks.Len() > 0 {
		m.turn-- // It goes on in the next tick.
	}
	patient := !hurried && params.Turn(m.seat.EpochLength()) > 2*params.SyncGap // Or holders would ask before the sync came.
	for _, epoch := range slices.Sorted(maps.Keys(due)) {
		m.idleAt = now.Mono + 2*params.Turn(m.seat.EpochLength())
		for _, arrivals := range divide(m.withoutForgeries(epoch, due[epoch])) {
			awaited := slices.ContainsFunc(arrivals, func(a arrival) bool { return a.want == wantsReceiptSoon })
			m.seal(now, epoch, m.publish(now, epoch, arrivals), patient && !awaited)
		}
	}
}

// withoutForgeries verifies what the member is about to batch. For most reports, nobody else in the committee ever does.
func (m *Member) withoutForgeries(epoch uint64, arrivals []arrival) []arrival {
	left := m.verified(hearsay{epoch, lo.Map(arrivals, func(a arrival, _ int) evidence.Report { return a.report })})
	return slices.DeleteFunc(arrivals, func(a arrival) bool {
		if len(left) == 0 || !left[0].Equal(a.report) {
			m.distrust(a.from.Link, a.from.Seat)
			return true
		}
		left = left[1:]
		return false
	})
}

// divide keeps quiet holders' reports from those of far louder ones, if they take several batches.
// Their batch is then short and passes a flood's in every queue, and their seal waits for no other.
func divide(arrivals []arrival) [][]arrival {
	quiet := len(arrivals)
	if len(arrivals) > rules.MaxBatchReports {
		slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.loudness, b.loudness) })
		loudest := arrivals[0].loudness + float32(math.Log(params.Spread))
		quiet = sort.Search(len(arrivals), func(i int) bool { return arrivals[i].loudness > loudest })
	}
	return [][]arrival{arrivals[:quiet], arrivals[quiet:]}
}

// publish logs as few batches as hold some reports, and sends them to the mates. If the disk will not take one, no receipt is owed.
func (m *Member) publish(now role.Moment, epoch uint64, arrivals []arrival) (debts []debt) {
	for len(arrivals) > 0 {
		d, reports := debt{paths: map[roster.ID]int{}}, make([]evidence.Report, 0, min(len(arrivals), rules.MaxBatchReports))
		for ; len(arrivals) > 0 && len(reports)+places(arrivals[0].pledge) <= rules.MaxBatchReports; arrivals = arrivals[1:] {
			a := &arrivals[0]
			for range places(a.pledge) {
				reports = append(reports, a.report)
			}
			if a.want >= wantsReceipt {
				d.paths[a.report.Holder] = a.path
			}
		}
		slices.SortStableFunc(reports, func(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) })
		d.batch, _ = rules.NewBatch(reports) // They are in order, and not too many.
		if _, ok := m.keep(now, epoch, d.batch, 0); ok {
			batch := wire.Message{Kind: wire.Batch, Period: m.seat.Rules.Period(epoch), Body: evidence.PackAll(reports)}
			m.send(batch.ForEach(m.seat.Router.Mates)...)
			debts = append(debts, d)
		}
	}
	return debts
}
