package member

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// batcher is the state of the durable way.
type batcher struct {
	arrivals *flow.Fair[arrival]
	batching flow.Bucket
	turn     int64 // the last that it has finished
	// own has its batches that lack a majority of signatures.
	own map[[32]byte]*ownBatch
	// unsynced has the batches that it will sign once they are on the disk.
	unsynced flow.FIFO[unsyncedBatch]
	taken    map[quota]int
}

// An arrival is a report that waits for this member's next batch.
type arrival struct {
	report evidence.Report
	epoch  uint64
	path   int
	// fromHolder says that a receipt can go back down the path.
	fromHolder bool
	// retry says that the holder has had no receipt. A mate may have batched the
	// report and kept the receipt, so that is no reason to leave it out.
	retry bool
}

type ownBatch struct {
	*rules.Batch
	epoch      uint64
	paths      map[roster.ID]int // by holder
	signatures []rules.Signature
	expires    time.Duration
}

type unsyncedBatch struct {
	mark   store.Mark
	epoch  uint64
	root   [32]byte
	author roster.ID
}

// A quota bounds the reports of one epoch that are stored on one mate's word.
type quota struct {
	epoch   uint64
	mate    roster.ID
	fetched bool
}

func newBatcher(batching flow.Bucket) batcher {
	return batcher{
		arrivals: flow.NewFair[arrival](params.WaitingBytes), batching: batching,
		own: map[[32]byte]*ownBatch{}, taken: map[quota]int{},
	}
}

// NameOf returns a batch's name in gossip.
func NameOf(b *rules.Batch) gossip.ID { return gossip.ID(b.Root[:]) }

func (m *Member) enqueue(from flow.Sender, a arrival) {
	s, known := m.exact(a.epoch, a.report)
	done := s.batched && !a.retry
	if known && (s.queued || done) {
		return
	}
	m.change(a.epoch, a.report, func(s *slot) { s.queued = true })
	a.report.Evidence = bytes.Clone(a.report.Evidence) // Or it would keep its whole message in memory.
	for _, dropped := range m.arrivals.Push(from, a, waitingBytes) {
		m.change(dropped.epoch, dropped.report, func(s *slot) { s.queued = false })
	}
}

// batch makes this member's batch when its turn comes. Members take turns by seat,
// so the first whose path brought a report spares the others from batching it. A turn's
// batches go out together: any that left in a later tick would reach the next member after its own turn.
func (m *Member) batch(now role.Moment) {
	every := params.BatchEvery(m.seat.EpochLength())
	offset := every * time.Duration(m.seat.Router.Place.Seat) / time.Duration(len(m.seat.Router.Mates)+1)
	turn := now.Wall.Add(-offset).UnixNano() / int64(every)
	if turn == m.turn {
		return
	}
	maps.DeleteFunc(m.own, func(_ [32]byte, b *ownBatch) bool { return b.expires < now.Mono })

	byEpoch, count := map[uint64][]arrival{}, 0
	for m.arrivals.Len() > 0 && m.batching.Tokens(now.Mono) >= 1 && count < params.TickReports {
		a := m.arrivals.Pop()
		s, known := m.exact(a.epoch, a.report)
		m.change(a.epoch, a.report, func(s *slot) { s.queued = false })
		// Once its epoch has closed its holder has given up, and a backlog must not keep new reports waiting.
		if wanted := !known || !s.batched || a.retry; wanted && now.Open(a.epoch) {
			m.arrivals.Charge(1)
			m.batching.Spend(now.Mono, 1)
			byEpoch[a.epoch], count = append(byEpoch[a.epoch], a), count+1
		}
	}
	if count < params.TickReports { // Otherwise the turn goes on in the next tick.
		m.turn = turn
	}
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		for arrivals := range slices.Chunk(byEpoch[epoch], rules.MaxBatchReports) {
			m.publish(now, epoch, arrivals)
		}
	}
}

func (m *Member) publish(now role.Moment, epoch uint64, arrivals []arrival) {
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.report.Holder, b.report.Holder) })
	own := &ownBatch{epoch: epoch, paths: map[roster.ID]int{}, expires: now.Mono + 2*m.seat.Retry(now, 1)}
	reports := make([]evidence.Report, len(arrivals))
	for i, a := range arrivals {
		if reports[i] = a.report; a.fromHolder {
			own.paths[a.report.Holder] = a.path
		}
	}
	own.Batch, _ = rules.NewBatch(reports) // They are in order, and not too many.
	if m.keep(m.seat.Self, epoch, own.Batch, false) {
		m.own[own.Root] = own
		batch := wire.Message{Kind: wire.Batch, Period: m.seat.Rules.Period(epoch), Body: evidence.PackAll(reports)}
		m.send(batch.ForEach(m.seat.Router.Mates)...)
	}
}

// TakeBatch takes a mate's batch, which holds the reports of a filing. The member signs it unless it had asked for it.
// One that it asked for and cannot store is still owed, so the member does not seem level with that mate.
func (m *Member) TakeBatch(from roster.ID, b *rules.Batch, f rules.VerifiedFiling) {
	if m.keep(from, f.Epoch(), b, m.Batches.Asked(from, NameOf(b))) {
		m.Batches.Got(from, NameOf(b))
	}
}

// keep stores a batch, unless its sender is over its quota or the disk will not take it.
func (m *Member) keep(from roster.ID, epoch uint64, b *rules.Batch, fetched bool) bool {
	period, q := m.seat.Rules.Period(epoch), quota{epoch, from, fetched}
	if m.taken[q] >= m.quota(fetched) {
		return false
	}
	if m.hasBatched(epoch, b) {
		// Other batches have all its reports. Liars could regroup those without end, so it is not passed on.
		m.Batches.Dismiss(period, NameOf(b))
		m.taken[q]++
	} else if body, ok := m.disk.Append(wire.Message{Kind: wire.Batch, Period: period, Body: evidence.PackAll(b.Reports)}); ok {
		m.Batches.Add(period, NameOf(b), body)
		m.taken[q] += max(len(b.Reports), rules.MaxBatchReports/8) // Or tiny batches would be nearly free.
		for _, r := range m.index(epoch, b.Reports, body, true) {
			m.grew(flow.Sender{Link: from}, Growth{r.Item, epoch})
		}
	} else {
		return false
	}
	if !fetched {
		m.unsynced.Push(unsyncedBatch{m.disk.Appended(), epoch, b.Root, from})
	}
	return true
}

// hasBatched says whether each of a batch's items and holders is in one that the member has stored.
func (m *Member) hasBatched(epoch uint64, b *rules.Batch) bool {
	for _, r := range b.Reports {
		if s, known := m.indexes[epoch].get(store.Key(r.Item), r.Holder); !known || !s.batched {
			return false
		}
	}
	return !m.disk.Damaged
}

// quota is all that a member batches of one epoch: its rate, and its burst. A member that has
// lost its disk fetches everyone's batches, from the honest mates that are up.
func (m *Member) quota(fetched bool) int {
	own := int(m.perSecond*m.seat.EpochLength().Seconds()*3/2) + rules.MaxBatchReports
	if fetched {
		return 2 * own
	}
	return own
}

func (m *Member) signSynced() {
	for m.unsynced.Len() > 0 && m.disk.Safe(m.unsynced.Front().mark) {
		u := m.unsynced.Pop()
		signature := m.seat.Rules.Network.Sign(m.seat.Key, rules.ReceiptDomain, rules.ReceiptBody(u.epoch, m.seat.Committee(), u.root))
		signed := wire.Message{Kind: wire.Signature, Period: m.seat.Rules.Period(u.epoch), Body: append(u.root[:], signature...)}
		m.send(signed.For(u.author))
	}
}

// TakeSignature takes a signature on one of this member's batches, its own included.
// With a majority it sends the receipts. It returns false if the signature is false.
func (m *Member) TakeSignature(from roster.ID, body []byte) bool {
	var root [32]byte
	in := wire.NewReader(body)
	in.Fill(root[:])
	s := rules.Signature{Member: from, Bytes: in.Bytes(sig.SignatureSize)}
	b := m.own[root]
	if b == nil || slices.ContainsFunc(b.signatures, func(had rules.Signature) bool { return had.Member == from }) {
		return true
	}
	if !m.seat.Rules.SignedBy(s, rules.ReceiptDomain, rules.ReceiptBody(b.epoch, m.seat.Committee(), root)) {
		return false
	}
	b.signatures = append(b.signatures, s)
	if len(b.signatures) == m.seat.Rules.Layout.Majority(m.seat.Committee()) {
		delete(m.own, root)
		m.sendReceipts(b)
	}
	return true
}

func (m *Member) sendReceipts(b *ownBatch) {
	slices.SortFunc(b.signatures, func(x, y rules.Signature) int { return cmp.Compare(x.Member, y.Member) })
	for _, inclusion := range b.Inclusions() {
		if path, wanted := b.paths[inclusion.Holder]; wanted {
			receipt := rules.Receipt{Epoch: b.epoch, Committee: m.seat.Committee(), Inclusion: inclusion, Signatures: b.signatures}
			message := wire.Message{Kind: wire.Receipt, Period: m.seat.Rules.Period(b.epoch), Body: receipt.Pack()}
			m.send(message.Along(path, m.seat.Self, inclusion.Holder))
		}
	}
}
