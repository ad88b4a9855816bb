package member

// This file decides when a member has every saved report, and so may sign a count.
//
// A witness is a member that has lost no bundle that it signed. A majority signed each saved
// report, so any half of the committee, if all are witnesses, has it. Waiting proves nothing.

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/wire"
)

// askAgainAfter is how often a member that has not caught up has its mates offer everything anew.
const askAgainAfter = 2 * time.Second

// record is what a member knows of the gaps in its bundles.
type record struct {
	complete bool      // it has all that was saved while it was away
	restored bool      // it has been complete, and so is a witness whatever its disk had lost
	lost     []pull.ID // damaged on its disk, and not yet fetched again
	stocks   []stock   // by seat; kept only until it is complete
	askedAt  time.Duration
}

// stock is a mate's offer of all that it has.
type stock struct {
	offered, witness bool
	unseen           []byte // the ids, from the first that this member lacks
}

func (s stock) fetched() bool { return s.offered && len(s.unseen) == 0 }

// CaughtUp says whether the member has every saved report that counts in the epoch.
func (m *Member) CaughtUp() bool {
	return m.Whole() && m.record.whole() && (m.before == nil || m.before.record.whole())
}

// MayCount is CaughtUp, unless reports could be being saved without this member.
func (m *Member) MayCount() bool { return m.CaughtUp() && m.hearsMajority() }

func (r *record) whole() bool { return r.complete && len(r.lost) == 0 }

func (m *Member) isWitness() bool {
	logged := m.LoggedSince != 0 && m.Epoch >= m.LoggedSince
	return (logged || m.record.restored) && len(m.record.lost) == 0
}

func (m *Member) noteStock(seat int, o *wire.Offer) {
	if o.All && !m.record.complete && len(o.Ids) <= m.pull.MaxOffers*len(pull.ID{}) && len(o.Ids)%len(pull.ID{}) == 0 {
		m.record.stocks[seat] = stock{offered: true, witness: o.Witness, unseen: slices.Clone(o.Ids)}
	}
}

func (m *Member) tickRecord() {
	r := &m.record
	r.lost = slices.DeleteFunc(r.lost, m.has)
	switch {
	case !m.InTouch && !m.hearsMajority():
		r.complete, r.askedAt = false, m.Now.Mono
	case !r.complete && m.hasEnoughStocks():
		r.complete, r.restored = true, true
		clear(r.stocks)
	case !r.whole() && m.Ready() && m.Now.Mono-r.askedAt >= askAgainAfter:
		r.askedAt = m.Now.Mono
		m.askAgain()
	}
}

// hasEnoughStocks says whether the member has all that enough witnesses have. If
// too few are left, as in a new network, it takes every mate: nobody could know more.
func (m *Member) hasEnoughStocks() bool {
	fetched, witnesses := 0, 0
	if m.isWitness() {
		witnesses++
	}
	for seat := range m.record.stocks {
		s := &m.record.stocks[seat]
		for len(s.unseen) > 0 && m.has(pull.ID(s.unseen)) {
			s.unseen = s.unseen[len(pull.ID{}):]
		}
		if s.fetched() {
			fetched++
		}
		if s.fetched() && s.witness {
			witnesses++
		}
	}
	mates := len(m.Router.Mates)
	return fetched == mates || witnesses+m.Layout.Majority(m.Router.Home.Committee) > mates+1
}

// askAgain is for an offer or a bundle that never came, and for a mate that has become a witness since.
func (m *Member) askAgain() {
	for _, id := range m.Router.Mates {
		place, _ := m.Layout.Place(id)
		if s := m.record.stocks[place.Seat]; m.Office.Heard(id) && !(s.fetched() && s.witness) {
			m.Office.Send(id, m.pull.Asking(), post.Soon)
		}
	}
}
