package member

// Some 64 peers carry or store each report, and nearly none ever uses it. So they take it on trust, and only
// spot checks keep liars from sending forgeries in bulk. No count rests on those: whatever a member sends of its own, it verifies first.
//
// A forgery that gets in must do no harm meanwhile. It gives up its slot, and the room that it took, when a true report needs them.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// trust is what a member thinks of one link. An honest carrier passes on a few of a liar's forgeries, and must not
// lose all trust by that. So from the first, what it carries is told apart by lane: the seat where it began.
type trust struct {
	own, carried credit
	lanes        [62]credit
}

// A credit is how many true reports a lane began with, or distrusted. That lasts as long as the member, so each gets only a few forgeries past it.
type credit int8

const distrusted credit = -1

func (m *Member) trustIn(link roster.ID) *trust {
	if m.trust[link] == nil {
		m.trust[link] = &trust{}
	}
	return m.trust[link]
}

const ownLane = -1

func (m *Member) lane(link roster.ID, came wire.Message) int {
	if !came.Routed {
		return ownLane
	}
	return m.seat.Router.Lane(link, came)
}

func (t *trust) of(lane int) *credit {
	switch {
	case lane == ownLane:
		return &t.own
	case t.carried != distrusted:
		return &t.carried
	}
	return &t.lanes[lane%len(t.lanes)]
}

var allTrusted = slices.Repeat([]bool{true}, rules.MaxBatchReports)

// Trust returns which of a message's reports need not be verified, or nil if all must be.
func (m *Member) Trust(from flow.Sender, came wire.Message, reports []evidence.Report) (trusted []bool) {
	carried, n := came.Routed && came.To != m.seat.Self, len(reports)
	switch c := m.trustIn(from.Link).of(m.lane(from.Link, came)); {
	case *c == distrusted, came.Detoured, !carried && !m.haveRoom(came.Epoch, reports), slices.ContainsFunc(reports, m.isStrangers):
		return nil
	case *c < params.TrustAfter:
		*c += credit(min(params.TrustAfter, n))
		return nil
	case m.untilSpot >= n && n < params.AlwaysSpotted && came.Kind != wire.Batch:
		m.untilSpot -= n
		return allTrusted[:n]
	case m.untilSpot >= n:
		m.untilSpot = m.random.IntN(n)
	}
	for trusted = slices.Clone(allTrusted[:n]); m.untilSpot < n; m.untilSpot += 1 + int(params.SpotOdds*m.random.ExpFloat64()) {
		trusted[m.untilSpot] = false
	}
	m.untilSpot -= n
	return trusted
}

func (m *Member) isStrangers(r evidence.Report) bool { return r.Holder >= m.seat.Rules.Roster.NextID }

// Distrusts says whether a message's lane has brought a forgery.
func (m *Member) Distrusts(from flow.Sender, came wire.Message) bool {
	return *m.trustIn(from.Link).of(m.lane(from.Link, came)) == distrusted
}

// Distrust is for a message that had a false report.
func (m *Member) Distrust(from flow.Sender, came wire.Message) {
	m.distrust(from.Link, m.lane(from.Link, came))
}

func (m *Member) distrust(link roster.ID, lane int) {
	t := m.trustIn(link)
	if lane != ownLane {
		t.carried = distrusted
	}
	*t.of(lane) = distrusted
}

// haveRoom says whether none of some reports would be a guest. A forgery would not give that place back.
func (m *Member) haveRoom(epoch uint64, reports []evidence.Report) bool {
	x := m.indexOf(epoch)
	isGuest := func(r evidence.Report) bool { return !m.limits.hasRoom(x, r.Holder, m.choice(r.Item)) }
	return !m.limits.tight && (x.reports < m.limits.common || !slices.ContainsFunc(reports, isGuest))
}

// doubt returns the mark of a filing's reports.
func doubt(f rules.CheckedFiling) mark {
	if f.Whole() {
		return 0
	}
	return unverified
}

// exact returns the slot of these very bytes, or nil.
func (m *Member) exact(epoch uint64, r evidence.Report) *slot {
	item, source := m.seat.KeyOf(r)
	if s := m.indexes[epoch].get(item, r.Holder, source); s != nil && s.holds(r) {
		return s
	}
	return nil
}

// Knows says whether the member has verified these very bytes.
func (m *Member) Knows(epoch uint64, r evidence.Report) bool {
	s := m.exact(epoch, r)
	return s != nil && !s.is(unverified)
}

// hearsay is reports of one epoch that may be false. Only verified gives them out.
type hearsay struct {
	epoch   uint64
	reports []evidence.Report
}

// recall reads stored reports back. It leaves out any that the disk has lost.
func (m *Member) recall(epoch uint64, slots ...*slot) hearsay {
	h := hearsay{epoch: epoch}
	for _, s := range slots {
		h.reports = append(h.reports, m.disk.Reports(epoch, s.ref)...)
	}
	return h
}

// verified returns the true reports, in their order. It notes those in their slots, and puts the forgeries out of the index.
func (m *Member) verified(h hearsay) []evidence.Report {
	unknown := slices.DeleteFunc(slices.Clone(h.reports), func(r evidence.Report) bool { return m.Knows(h.epoch, r) })
	forged := m.seat.Rules.Forgeries(rules.Filing{Epoch: h.epoch, Committee: m.seat.Committee(), Reports: unknown})
	isForged := func(r evidence.Report) bool { return slices.ContainsFunc(forged, r.Equal) }
	for _, r := range unknown {
		if m.Checked += params.Verifying(r.Drawn()); len(unknown) == 1 || len(forged) > 0 {
			m.Checked += 2 * params.SignatureWork // It has been checked alone.
		}
		switch s := m.exact(h.epoch, r); {
		case s == nil:
		case !isForged(r):
			s.marks &^= unverified
		case !m.seat.Rules.AwaitsSuccessor(r):
			m.putOut(h.epoch, s, r)
		}
	}
	return slices.DeleteFunc(slices.Clone(h.reports), isForged)
}

func (m *Member) putOut(epoch uint64, s *slot, r evidence.Report) {
	x := m.indexes[epoch]
	x.remove(s)
	x.refund(s, rules.SumTerm(r))
}

// verifySlots leaves none of some slots unverified.
func (m *Member) verifySlots(epoch uint64, slots []*slot) {
	if slots = slices.DeleteFunc(slots, func(s *slot) bool { return !s.is(unverified) || s.is(void) }); len(slots) > 0 {
		m.verified(m.recall(epoch, slots...))
	}
}

// verifyItem leaves an item no unverified report in some epochs.
func (m *Member) verifyItem(item uint64, epochs ...uint64) {
	for _, epoch := range epochs {
		m.verifySlots(epoch, slices.Collect(m.indexes[epoch].of(item)))
		for _, in := range m.renewedIn {
			m.verifySlots(in, slices.Collect(m.indexes[in].of(store.RenewalKey(item, epoch))))
		}
	}
}

// audit goes round an epoch's slots, and verifies those of holders who have been refused room. Their rounds bring the reports again.
func (m *Member) audit(now role.Moment, epoch uint64, x *index) {
	var slots []*slot
	for looks := now.Budget(params.TickReports) / 4; min(looks, x.unaudited) > 0; looks-- {
		x.audited, x.unaudited = x.audited%x.slots+1, x.unaudited-1
		if s := x.at(uint64(x.audited)); s.is(unverified) && x.account(s.holder).refused {
			slots = append(slots, s)
		}
	}
	m.verifySlots(epoch, slots)
}

// slotFor returns the slot of a report, or of another that is true and stands in its place. Otherwise that place is free, and it returns nil.
func (m *Member) slotFor(epoch uint64, r evidence.Report) *slot {
	item, source := m.seat.KeyOf(r)
	x := m.indexOf(epoch)
	s := x.get(item, r.Holder, source)
	if s == nil || !s.is(unverified) || s.holds(r) {
		return s
	}
	if rival := m.recall(epoch, s); len(rival.reports) > 0 {
		m.verified(rival)
	} else if len(m.verified(hearsay{epoch, []evidence.Report{r}})) > 0 {
		m.putOut(epoch, s, r)
	}
	return x.get(item, r.Holder, source)
}
