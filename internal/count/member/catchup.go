package member

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/count/tally"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

func short(id pull.ID) uint64 { return binary.BigEndian.Uint64(id[:]) }

func (m *Member) has(id pull.ID) bool {
	_, ok := m.bundles[short(id)]
	return ok
}

func (m *Member) load(id pull.ID) []byte {
	if packed := m.read(id); packed != nil {
		return wire.Encode(&wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: m.Epoch, Asked: true, Reports: packed}})
	}
	return nil
}

// read returns a bundle's packed reports from the log, or nil.
func (m *Member) read(id pull.ID) []byte {
	s, ok := m.bundles[short(id)]
	if !ok {
		return nil
	}
	if r, ok := m.Disk.Record(m.Epoch, s.at).(*wire.Record_Bundle); ok && maphash.Bytes(m.seed, r.Bundle.Reports) == s.sum {
		return r.Bundle.Reports
	}
	m.Damaged(s.at)
	return nil
}

// recount makes the tally anew from the log.
func (m *Member) recount() {
	m.Tally.Reset()
	for _, id := range slices.Clone(m.order) {
		if b, err := bundle.Parse(m.read(id)); err == nil {
			m.count(b, m.bundles[short(id)].at, tally.Unvouched)
		}
	}
}

// Greet tells a mate of every bundle here. Whatever either missed, a link was down for.
func (m *Member) Greet(id roster.ID) {
	if m.Router.IsMate(id) {
		offer := m.pull.Offer(m.order, true)
		offer.Witness = m.isWitness()
		m.Office.Send(id, wire.Encode(&wire.Message_Offer{Offer: offer}), post.Soon)
	}
}

// Rejoin greets a mate that is heard again. What either asked of the other meanwhile was given up, and will not be taken now.
func (m *Member) Rejoin(id roster.ID) {
	if place, _ := m.Layout.Place(id); m.Router.IsMate(id) {
		m.mates[place.Seat].offeredAll = false
		m.record.stocks[place.Seat] = stock{}
		m.Greet(id)
	}
}

const (
	// passOnTo is enough mates that a bundle which one honest member has reaches nearly all.
	passOnTo = 6
	// passOnAfter lets the bundler's own copies arrive first.
	passOnAfter = time.Second
	// passOnChecks is how many reports of a fetched bundle are checked before it goes further.
	passOnChecks = 8
)

// passing is a bundle that is yet to be offered on.
type passing struct {
	id    pull.ID
	since time.Duration
}

// worthPassing says whether a bundle is mostly new, and true. Liars can give each member
// different junk, and all would store it all; nobody is even convicted for what was fetched.
func (m *Member) worthPassing(b *bundle.Bundle, news int, source tally.Source) bool {
	if enough := 2*news >= len(b.Reports); !enough || source != tally.Unvouched {
		return enough
	}
	var sample []evidence.Report
	for _, i := range m.Random.Perm(len(b.Reports))[:min(passOnChecks, len(b.Reports))] {
		sample = append(sample, b.Reports[i])
	}
	return m.Rules.CheckAll(sample)
}

// passOn offers mates' bundles to a few others. A liar may give each of an item's
// reports to a different honest member, and a proof takes one that has them all.
func (m *Member) passOn() {
	var due []pull.ID
	for ; len(m.passing) > 0 && m.Now.Mono-m.passing[0].since >= m.Stretch(passOnAfter, 8); m.passing = m.passing[1:] {
		due = append(due, m.passing[0].id)
	}
	if mates := m.Router.Mates; due != nil {
		offer := m.pull.Offering(due, false)
		for _, i := range m.Random.Perm(len(mates))[:min(passOnTo, len(mates))] {
			m.Office.Send(mates[i], offer, post.Lazy)
		}
	}
}

// TakeOffer notes the bundles that a mate has.
func (m *Member) TakeOffer(from roster.ID, o *wire.Offer) {
	if place, _ := m.Layout.Place(from); m.Router.IsMate(from) && !m.mates[place.Seat].convicted {
		m.mates[place.Seat].offeredAll = m.mates[place.Seat].offeredAll || o.All
		m.pull.Offered(from, o)
		m.noteStock(place.Seat, o)
	}
}

// TakeAsk notes the bundles that a mate wants.
func (m *Member) TakeAsk(from roster.ID, o *wire.Offer) {
	if m.Router.IsMate(from) {
		m.pull.Owe(from, o)
	}
}

// behind says whether there is a mate still to hear from, or a bundle still to fetch.
func (m *Member) behind() bool {
	for seat, id := range m.Layout.Members(m.Router.Home.Committee) {
		if id != m.Self && !(m.mates[seat].offeredAll && m.Office.Heard(id)) {
			return true
		}
	}
	return m.pull.Backlog()
}

// Damaged forgets the bundle that the disk has spoiled, has the tally made anew, and catches up again.
func (m *Member) Damaged(at role.Extent) {
	m.Counters["damaged_reads"]++
	m.Tally.Spoil()
	i := slices.IndexFunc(m.order, func(id pull.ID) bool {
		b := m.bundles[short(id)].at
		return b.Offset() <= at.Offset() && at.Offset() < b.Offset()+int64(b.Len())
	})
	if i < 0 {
		return
	}
	m.record.lost = append(m.record.lost, m.order[i])
	delete(m.bundles, short(m.order[i]))
	m.order = slices.Delete(m.order, i, i+1)
	m.recovery = pull.Begin(m.Now.Mono)
	for seat := range m.mates {
		m.mates[seat].offeredAll = false
	}
	for _, id := range m.Router.Mates {
		m.Office.Send(id, m.pull.Asking(), post.Now)
	}
}

// TakeProbe tells a holder which of the bundles that it has receipts for never came here.
func (m *Member) TakeProbe(f post.Flow, p *wire.Roots) {
	if _, err := m.Disk.Durable(); err != nil || !m.Ready() {
		return
	}
	missing := slices.DeleteFunc(p.Roots, func(root uint64) bool {
		_, ok := m.bundles[root]
		return ok
	})
	if len(missing) > 0 {
		const rootBytes = 8
		missing = missing[:m.Router.Affords(f, rootBytes*len(missing))/rootBytes]
	}
	if len(missing) > 0 {
		m.Router.Reply(f, &wire.Message_Missing{Missing: &wire.Roots{Epoch: m.Epoch, Roots: missing}}, post.Lazy)
	}
}
