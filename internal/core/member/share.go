package member

// A share shows the mates, ahead of any batch, reports that may give their item enough holders. It only saves time.

import (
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

type sharer struct {
	// near has the items that became worth sharing in this tick. A mate's share may yet do that for them.
	near    []Growth
	sharing *flow.Ranked[share]
	shares  flow.Bucket
}

type share struct {
	until time.Duration // By then its report is in a batch.
	epoch uint64
	ref   store.Ref
	price float64
}

func newSharer(seat role.Seat) sharer {
	rate := params.ShareRate * float64(seat.Sizes().PlannedMail) * seat.Rules.Rate()
	burst := max(rate*seat.EpochLength().Seconds()/2, float64(2*seat.Sizes().Need))
	return sharer{sharing: flow.NewRanked[share](params.WaitingBytes / 4), shares: flow.NewBucket(rate, burst)}
}

// TakeShare takes reports that a mate has shared.
func (m *Member) TakeShare(now role.Moment, f rules.CheckedFiling) { m.store(now, f, shared) }

// worthSharing says whether the committee may have enough holders of an item to list it, though no member has them all.
// The twin does not: its batches come before its proofs are due. A later fallback must, or what has slid there might never wake.
func (m *Member) worthSharing(g Growth, known int) bool {
	need := m.seat.Sizes().Need
	// Most mail has one holder. With twice the need, the mates have enough too.
	if known < 2 || known >= 2*need || m.choice(g.Item) == 1 || m.list.Covered(g.Item, g.Epoch) > 0 {
		return false
	}
	item, own := m.key(g.Item), 0
	for epoch := g.Epoch - 1; epoch <= g.Epoch+1; epoch++ {
		for _, s := range m.indexes[epoch].slots(item) {
			if s.spread == unshared {
				own++
			}
		}
	}
	return own > 0 && known+params.ShareFactor*own >= need
}

// queueShares queues an item's unshared reports, of the epochs that can count with the one that grew.
func (m *Member) queueShares(now role.Moment, g Growth) {
	item := m.key(g.Item)
	for epoch := g.Epoch - 1; epoch <= g.Epoch+1; epoch++ {
		slots := m.indexes[epoch].slots(item)
		for i, s := range slots {
			if s.spread == unshared {
				slots[i].spread = shared
				price := m.loudness.Price(now.Mono, []roster.ID{s.holder})
				m.sharing.Push(price, 0, share{now.Mono + params.BatchEvery(m.seat.EpochLength()), epoch, s.ref, price}, waitingBytes)
			}
		}
	}
}

func (m *Member) share(now role.Moment) {
	for _, g := range m.near {
		m.queueShares(now, g)
	}
	m.near = nil
	type parcel struct {
		epoch uint64
		loud  bool
		refs  []store.Ref
	}
	var parcels []parcel
	m.sharing.Serve(rules.MaxBatchReports, func(s share) float64 { return s.price }, func(s share, _ float64) bool {
		if now.Pressed || now.Mono > s.until { // It would make the batches late.
			return true
		}
		if !m.shares.Take(now.Mono) {
			return false
		}
		loud := m.loudness.StandsOut(now.Mono, s.price)
		at := slices.IndexFunc(parcels, func(p parcel) bool { return p.epoch == s.epoch && p.loud == loud })
		if at < 0 {
			at, parcels = len(parcels), append(parcels, parcel{epoch: s.epoch, loud: loud})
		}
		parcels[at].refs = append(parcels[at].refs, s.ref)
		return true
	})
	for _, p := range parcels {
		if body := evidence.PackAll(m.verified(m.recall(p.epoch, p.refs...))); len(body) > 0 {
			m.send(wire.Message{Kind: wire.Share, Period: m.seat.Rules.Period(p.epoch), Body: body, Loud: p.loud}.ForEach(m.seat.Router.Mates)...)
		}
	}
}
