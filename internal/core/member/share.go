package member

// A share shows the mates, ahead of any batch, reports that may give their item enough holders. It only saves time.

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

type sharer struct {
	// near has a slot of each item that became worth sharing in this tick. A mate's share may yet do that for them.
	near     []held
	shares   flow.Bucket
	unshared uint64 // reports, for want of those
}

func newSharer(seat role.Seat) sharer {
	rate := params.ShareRate * seat.PlannedMail()
	return sharer{shares: flow.NewBucket(rate, max(rate*seat.EpochLength().Seconds()/2, float64(2*seat.Sizes().Need)))}
}

// TakeShare takes reports that a mate has shared.
func (m *Member) TakeShare(now role.Moment, f rules.CheckedFiling) {
	marks := doubt(f)
	for _, r := range f.Reports() {
		m.store(now, f.Epoch(), r, marks)
	}
}

// worthSharing says whether the committee may have enough holders of an item to list it, though no member has them all.
// The twin does not: its batches come before its proofs are due. A later fallback must, or what has slid there might never wake.
func (m *Member) worthSharing(g role.Growth, s *slot, known int) bool {
	need := m.seat.Sizes().Need
	if known >= 2*need || s.choice == 1 || m.list.Covered(g.Item, g.Epoch) > 0 { // With twice the need, the mates have enough too.
		return false
	}
	own := len(m.unsharedBeside(held{s, g.Epoch}))
	return own > 0 && known+params.ShareFactor*own >= need && !m.seat.Rules.Continues(m.epoch)
}

// unsharedBeside returns the unshared reports of a slot's item, of the epochs that can count with its own.
func (m *Member) unsharedBeside(h held) (own []held) {
	for epoch := h.epoch - 1; epoch <= h.epoch+1; epoch++ {
		for s := range m.indexes[epoch].of(h.item) {
			if s.is(unshared) {
				own = append(own, held{s, epoch})
			}
		}
	}
	return own
}

func (m *Member) price(now role.Moment, holder roster.ID) float64 {
	return m.loudness.Price(now.Mono, []roster.ID{holder})
}

// share sends what this tick has made worth sharing, the quietest first. What it cannot afford is left to the batches.
func (m *Member) share(now role.Moment) {
	var due []held
	for _, near := range m.near {
		for _, h := range m.unsharedBeside(near) {
			h.marks, due = h.marks&^unshared, append(due, h)
		}
	}
	if m.near = nil; len(due) == 0 || now.Tight && !now.Crowded { // Its lines are full, and it would make the batches late.
		return
	}
	slices.SortStableFunc(due, func(a, b held) int { return m.loudness.Quieter(a.holder, b.holder) })
	afforded := min(len(due), int(m.shares.Tokens(now.Mono)), rules.MaxBatchReports)
	m.shares.Spend(now.Mono, float64(afforded))
	m.unshared, due = m.unshared+uint64(len(due)-afforded), due[:afforded]

	slices.SortStableFunc(due, func(a, b held) int { return cmp.Compare(a.epoch, b.epoch) })
	loud := func(h held) bool { return m.loudness.StandsOut(now.Mono, m.price(now, h.holder)) }
	for need := m.seat.Sizes().Need; len(due) > 0; {
		share, slots := wire.Message{Kind: wire.Share, Period: m.seat.Rules.Period(due[0].epoch), Loud: loud(due[0]), Lazy: true}, []*slot{}
		for ; len(due) > 0 && due[0].epoch == share.Epoch && loud(due[0]) == share.Loud; due = due[1:] {
			completes := m.known(due[0].item, share.Epoch, need+1) == need && !share.Loud // Then a listing waits for it.
			slots, share.Lazy = append(slots, due[0].slot), share.Lazy && !completes
		}
		if share.Body = evidence.PackAll(m.verified(m.recall(share.Epoch, slots...))); len(share.Body) > 0 {
			m.send(share.ForEach(m.seat.Router.Mates)...)
		}
	}
}
