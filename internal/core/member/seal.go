package member

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// sealer is how batches come to be signed for. A member that owes receipts names their batches in a seal, whoever
// made those, and each mate that has them all on its disk signs that. So a receipt that a liar has kept costs 32 bytes.
//
// Each member has seals of its own. One for the whole committee would wait for any batch that a liar showed only to the sealer.
type sealer struct {
	// own has its seals that lack a majority of signatures.
	own []*ownSeal
	// unsigned has the seals that it will sign once their batches have come, and are on the disk.
	unsigned []*askedSeal
}

// A debt is the receipts that the member owes for one batch.
type debt struct {
	batch *rules.Batch
	paths map[roster.ID]int // by holder
	// logged is where the batch is, if it was not made in this turn.
	logged store.Ref
}

type ownSeal struct {
	rules.Seal
	epoch      uint64
	debts      []debt
	signatures []rules.Signature
	life       role.Wait
	lateAt     time.Duration
}

type askedSeal struct {
	rules.Seal
	sealer roster.ID
	epoch  uint64
	// lacking has the roots from the first that the member lacks. Once it has all, mark covers them.
	lacking [][]byte
	mark    store.Mark
	life    role.Wait
}

func sealPrice(batches int) float64 { return float64(max(leastPrice, batches)) }

func (m *Member) sealLife(now role.Moment) role.Wait { return m.seat.Wait(now, 2*m.seat.Retry(now, 1)) }

// answer seals the batches in which a tick's worth of asks are, and returns the asks that none will do for.
// A liar may have kept a batch from the mates. So these have a seal apart, and one that is not signed for in time is given up.
func (m *Member) answer(now role.Moment) (unbatched []arrival) {
	debts, maySeal := map[uint64][]debt{}, m.asks.Len() > 0 && m.isMajority(1+m.mates(m.heard))
	// If its own seals are late, so are the others', and most of these receipts are on their way. Then about one of those asked answers.
	late := slices.ContainsFunc(m.own, func(s *ownSeal) bool { return s.Patient && now.Mono > s.lateAt && !s.life.Over(now) })
	for room := now.Budget(params.TickReports); room > 0 && m.asks.Len() > 0; {
		a := m.asks.Pop()
		m.asks.Charge(1)
		if a.slot.marks &^= asked; !maySeal || !now.Open(a.epoch) || m.indexes[a.epoch] == nil || late && m.random.IntN(params.AskPaths) > 0 {
			continue
		}
		b := m.batchFor(now, a)
		at := slices.IndexFunc(debts[a.epoch], func(d debt) bool { return b != nil && d.logged == b.body })
		if at >= 0 {
			if _, owed := debts[a.epoch][at].paths[a.report.Holder]; owed {
				continue
			}
		}
		if !m.answering.Take(now.Mono) {
			continue
		}
		if room -= leastPrice; b == nil {
			unbatched = append(unbatched, a)
			m.batching.Spend(now.Mono, 1)
		} else if at >= 0 {
			debts[a.epoch][at].paths[a.report.Holder] = a.path
		} else if body, intact := m.disk.Read(a.epoch, b.body); intact {
			read, _ := rules.ReadBatch(body) // These are the bytes that keep logged.
			debts[a.epoch] = append(debts[a.epoch], debt{read, map[roster.ID]int{a.report.Holder: a.path}, b.body})
		}
		if b != nil && b.sealing == nil {
			b.sealing = new(m.seat.Wait(now, m.seat.Retry(now, 1)))
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(debts)) {
		m.seal(now, epoch, debts[epoch], false)
	}
	return unbatched
}

// batchFor returns the batch that can give an arrival its receipt, or nil if it needs a new one.
func (m *Member) batchFor(now role.Moment, a arrival) *loggedBatch {
	if a.needsBatch() || !a.slot.holds(a.report) {
		return nil
	}
	b := m.indexes[a.epoch].batchOf(a.slot.ref)
	if b.sealing != nil && b.sealing.Over(now) && !now.Pressed { // Pressed mates have more likely yet to get it.
		return nil
	}
	return b
}

// seal asks the committee to sign for those batches for which any receipt is owed. patient says that no holder is waiting.
func (m *Member) seal(now role.Moment, epoch uint64, debts []debt, patient bool) {
	m.own = slices.DeleteFunc(m.own, func(s *ownSeal) bool { return s.life.Over(now) })
	debts = slices.DeleteFunc(debts, func(d debt) bool { return len(d.paths) == 0 })
	for some := range slices.Chunk(debts, rules.MaxSealBatches) {
		batches := lo.Map(some, func(d debt, _ int) *rules.Batch { return d.batch })
		s := &ownSeal{Seal: rules.NewSeal(batches...), epoch: epoch, debts: some, life: m.sealLife(now), lateAt: now.Mono + params.LateSeal}
		s.Patient, m.own = patient, append(m.own, s)
		m.batching.Spend(now.Mono, sealPrice(len(some)))
		m.TakeSeal(now, m.seat.Self, epoch, s.Seal)
		m.send(wire.Message{Kind: wire.Seal, Period: m.seat.Rules.Period(epoch), Body: s.Pack()}.ForEach(m.seat.Router.Mates)...)
	}
}

func (m *Member) owesPatiently(holder roster.ID) bool {
	return slices.ContainsFunc(m.own, func(s *ownSeal) bool {
		return s.Patient && slices.ContainsFunc(s.debts, func(d debt) bool { _, owed := d.paths[holder]; return owed })
	})
}

// TakeSeal takes one that a member of the committee wants signed.
func (m *Member) TakeSeal(now role.Moment, from roster.ID, epoch uint64, s rules.Seal) {
	allowance := m.allowance(from, false)
	if allowance.Tokens(now.Mono) <= 0 {
		return
	}
	s.Body = slices.Clone(s.Body)
	taken := &askedSeal{Seal: s, sealer: from, epoch: epoch, lacking: s.Batches(), life: m.sealLife(now)}
	allowance.Spend(now.Mono, sealPrice(len(taken.lacking)))
	m.unsigned = append(m.unsigned, taken)
	newer := 0
	for i, waiting := range slices.Backward(m.unsigned) {
		if waiting.sealer == from && len(waiting.lacking) > 0 {
			newer++
		}
		if newer > params.MaxSeals {
			m.unsigned = slices.Delete(m.unsigned, i, i+1)
			return
		}
	}
}

// signSynced signs the seals whose batches are all on the disk.
func (m *Member) signSynced(now role.Moment) {
	m.unsigned = slices.DeleteFunc(m.unsigned, func(s *askedSeal) bool {
		for len(s.lacking) > 0 && m.holds(s.epoch, [32]byte(s.lacking[0])) {
			if s.lacking, s.mark = s.lacking[1:], m.disk.Appended(); len(s.lacking) == 0 && !s.Patient {
				m.disk.Want()
			}
		}
		if len(s.lacking) > 0 || !m.disk.Safe(s.mark) {
			return len(s.lacking) > 0 && s.life.Over(now)
		}
		signature := m.seat.Rules.Network.Sign(m.seat.Key, rules.ReceiptDomain, m.receiptBody(s.epoch, s.Root))
		m.send(wire.Message{Kind: wire.Signature, Period: m.seat.Rules.Period(s.epoch), Body: append(s.Root[:], signature...), Lazy: s.Patient}.For(s.sealer))
		return true
	})
}

// holds says whether all of a batch's reports are in the log. A disk that has been found damaged must show that anew.
func (m *Member) holds(epoch uint64, root [32]byte) bool {
	if _, failed := m.disk.Durable(); failed != nil || m.indexes[epoch] == nil {
		return false
	}
	_, kept := m.indexes[epoch].roots[root]
	if kept && m.disk.Damaged {
		_, kept = m.Batches.Read(m.seat.Rules.Period(epoch), gossip.ID(root[:]))
	}
	return kept
}

func (m *Member) receiptBody(epoch uint64, root [32]byte) []byte {
	return rules.ReceiptBody(m.seat.Rules.Period(epoch), m.seat.Committee(), root)
}

// TakeSignature takes a signature on one of this member's seals, its own included.
// With a majority it verifies them together, and sends the receipts; or it returns those who have signed falsely.
func (m *Member) TakeSignature(from roster.ID, body []byte) (liars []roster.ID) {
	var root [32]byte
	in := wire.NewReader(body)
	in.Fill(root[:])
	signed := rules.Signature{Member: from, Bytes: slices.Clone(in.Bytes(sig.SignatureSize))}
	m.own = slices.DeleteFunc(m.own, func(s *ownSeal) bool {
		if s.Root != root || slices.ContainsFunc(s.signatures, func(had rules.Signature) bool { return had.Member == from }) {
			return false
		}
		if s.signatures = append(s.signatures, signed); !m.isMajority(len(s.signatures)) {
			return false
		}
		forgers := m.seat.Rules.FalseSigners(s.signatures, rules.ReceiptDomain, m.receiptBody(s.epoch, root))
		if liars = append(liars, forgers...); len(forgers) == 0 {
			m.sendReceipts(s)
			return true
		}
		m.Checked += 3 * params.SignatureWork * params.Work(len(s.signatures))
		s.signatures = slices.DeleteFunc(s.signatures, func(had rules.Signature) bool { return slices.Contains(forgers, had.Member) })
		return false
	})
	return liars
}

func (m *Member) sendReceipts(s *ownSeal) {
	slices.SortFunc(s.signatures, func(x, y rules.Signature) int { return cmp.Compare(x.Member, y.Member) })
	var paths []int
	inclusions := make([][]rules.Inclusion, len(s.debts))
	for i, d := range s.debts {
		if x := m.indexes[s.epoch]; x != nil && d.logged.Len() > 0 {
			x.batchOf(d.logged).sealing = nil
		}
		for _, in := range d.batch.Inclusions() {
			if path, owed := d.paths[in.Holder]; owed {
				inclusions[i], paths = append(inclusions[i], in), append(paths, path)
			}
		}
	}
	for i, in := range s.Extend(inclusions) {
		receipt := rules.Receipt{Epoch: s.epoch, Committee: m.seat.Committee(), Inclusion: in, Signatures: s.signatures}
		message := wire.Message{Kind: wire.Receipt, Period: m.seat.Rules.Period(s.epoch), Body: receipt.Pack(), Lazy: s.Patient}
		m.send(message.Along(paths[i], m.seat.Self, in.Holder))
	}
}
