package member

import (
	"cmp"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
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
	// own has its seals that lack a majority of signatures, by root.
	own map[[32]byte]*ownSeal
	// lacking has the seals that it will sign once their batches have come, and unsynced once those are on the disk.
	lacking  []*askedSeal
	unsynced flow.FIFO[*askedSeal]
}

// A debt is the receipts that the member owes for one batch.
type debt struct {
	batch *rules.Batch
	paths map[roster.ID]int // by holder
	// logged is where the batch is, if it was not made in this turn.
	logged store.Ref
	// patient says that no holder has asked.
	patient bool
}

type ownSeal struct {
	rules.Seal
	epoch      uint64
	debts      []debt
	signatures []rules.Signature
	life       role.Wait
}

type askedSeal struct {
	sealer roster.ID
	epoch  uint64
	root   [32]byte
	// batches has the roots from the first that the member lacks.
	batches [][]byte
	life    role.Wait
	patient bool
	mark    store.Mark
}

func sealPrice(batches int) float64 { return float64(max(leastPrice, batches)) }

func (m *Member) sealLife(now role.Moment) role.Wait { return m.seat.Wait(now, 2*m.seat.Retry(now, 1)) }

// sealLogged seals the batches that have some arrivals' reports already. A liar may have kept one of those from the mates,
// so they have a seal apart. If that is not signed in time, their reports are batched anew when they are next asked for.
func (m *Member) sealLogged(now role.Moment, epoch uint64, arrivals []arrival) {
	unheard := slices.DeleteFunc(slices.Clone(m.seat.Router.Mates), m.heard)
	if !m.isMajority(m.seats() - len(unheard)) {
		return
	}
	paths := map[store.Ref]map[roster.ID]int{}
	for _, a := range arrivals {
		s := m.exact(epoch, a.report)
		if s == nil { // It has just been found false.
			continue
		}
		b := m.indexes[epoch].batchOf(s.ref)
		if !b.sealing {
			b.sealing, b.patience = true, m.seat.Wait(now, m.seat.Retry(now, 1))
		}
		if paths[b.body] == nil {
			paths[b.body] = map[roster.ID]int{}
		}
		paths[b.body][a.report.Holder] = a.path
	}
	var debts []debt
	for _, ref := range slices.SortedFunc(maps.Keys(paths), store.Ref.Compare) {
		if body, intact := m.disk.Read(epoch, ref); intact {
			b, _ := rules.ReadBatch(body) // These are the bytes that keep logged.
			debts = append(debts, debt{batch: b, paths: paths[ref], logged: ref})
		}
	}
	m.seal(now, epoch, debts)
}

// seal asks the committee to sign for those batches for which any receipt is owed.
func (m *Member) seal(now role.Moment, epoch uint64, debts []debt) {
	maps.DeleteFunc(m.own, func(_ [32]byte, s *ownSeal) bool { return s.life.Over(now) })
	debts = slices.DeleteFunc(debts, func(d debt) bool { return len(d.paths) == 0 })
	for some := range slices.Chunk(debts, rules.MaxSealBatches) {
		batches := make([]*rules.Batch, len(some))
		for i, d := range some {
			batches[i] = d.batch
		}
		s := &ownSeal{Seal: rules.NewSeal(batches...), epoch: epoch, debts: some, life: m.sealLife(now)}
		s.Patient = !slices.ContainsFunc(some, func(d debt) bool { return !d.patient })
		if same := m.own[s.Root]; same != nil && slices.Equal(same.Body, s.Body) {
			s.signatures = same.signatures
			for i, d := range same.debts {
				maps.Copy(some[i].paths, d.paths)
			}
		}
		m.own[s.Root] = s
		m.batching.Spend(now.Mono, sealPrice(len(some)))
		m.TakeSeal(now, m.seat.Self, epoch, s.Seal)
		m.send(wire.Message{Kind: wire.Seal, Period: m.seat.Rules.Period(epoch), Body: s.Pack()}.ForEach(m.seat.Router.Mates)...)
	}
}

// TakeSeal takes one that a member of the committee wants signed.
func (m *Member) TakeSeal(now role.Moment, from roster.ID, epoch uint64, s rules.Seal) {
	allowance := m.limits.allowance(supply{mate: from})
	if allowance.Tokens(now.Mono) <= 0 {
		return
	}
	asked := &askedSeal{sealer: from, epoch: epoch, root: s.Root, batches: s.Batches(), life: m.sealLife(now), patient: s.Patient}
	allowance.Spend(now.Mono, sealPrice(len(asked.batches)))
	m.lacking = append(m.lacking, asked)
	newer := 0
	for i, waiting := range slices.Backward(m.lacking) {
		if waiting.sealer != from {
			continue
		}
		if newer++; newer > params.MaxSeals {
			m.lacking = slices.Delete(m.lacking, i, i+1)
			return
		}
	}
}

// signSynced signs the seals whose batches are all on the disk.
func (m *Member) signSynced(now role.Moment) {
	m.lacking = slices.DeleteFunc(m.lacking, func(s *askedSeal) bool {
		for len(s.batches) > 0 && m.holds(s.epoch, [32]byte(s.batches[0])) {
			s.batches = s.batches[1:]
		}
		if len(s.batches) > 0 {
			return s.life.Over(now)
		}
		if s.mark = m.disk.Appended(); !s.patient {
			m.disk.Await()
		}
		m.unsynced.Push(s)
		return true
	})
	for m.unsynced.Len() > 0 && m.disk.Safe(m.unsynced.Front().mark) {
		s := m.unsynced.Pop()
		signature := m.seat.Rules.Network.Sign(m.seat.Key, rules.ReceiptDomain, m.receiptBody(s.epoch, s.root))
		signed := wire.Message{Kind: wire.Signature, Period: m.seat.Rules.Period(s.epoch), Body: append(s.root[:], signature...)}
		m.send(signed.For(s.sealer))
	}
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
	signed := rules.Signature{Member: from, Bytes: in.Bytes(sig.SignatureSize)}
	s := m.own[root]
	if s == nil || slices.ContainsFunc(s.signatures, func(had rules.Signature) bool { return had.Member == from }) {
		return nil
	}
	if s.signatures = append(s.signatures, signed); !m.isMajority(len(s.signatures)) {
		return nil
	}
	if liars = m.seat.Rules.FalseSigners(s.signatures, rules.ReceiptDomain, m.receiptBody(s.epoch, root)); len(liars) == 0 {
		delete(m.own, root)
		m.sendReceipts(s)
		return nil
	}
	m.Checked += 3 * params.SignatureWork * params.Work(len(s.signatures))
	s.signatures = slices.DeleteFunc(s.signatures, func(had rules.Signature) bool { return slices.Contains(liars, had.Member) })
	return liars
}

func (m *Member) sendReceipts(s *ownSeal) {
	slices.SortFunc(s.signatures, func(x, y rules.Signature) int { return cmp.Compare(x.Member, y.Member) })
	var paths []int
	inclusions := make([][]rules.Inclusion, len(s.debts))
	for i, d := range s.debts {
		if x := m.indexes[s.epoch]; x != nil && d.logged.Len() > 0 {
			x.batchOf(d.logged).sealing = false
		}
		for _, in := range d.batch.Inclusions() {
			if path, owed := d.paths[in.Holder]; owed {
				inclusions[i], paths = append(inclusions[i], in), append(paths, path)
			}
		}
	}
	for i, in := range s.Extend(inclusions) {
		receipt := rules.Receipt{Epoch: s.epoch, Committee: m.seat.Committee(), Inclusion: in, Signatures: s.signatures}
		message := wire.Message{Kind: wire.Receipt, Period: m.seat.Rules.Period(s.epoch), Body: receipt.Pack()}
		m.send(message.Along(paths[i], m.seat.Self, in.Holder))
	}
}
