package feed

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// HashedNote is the kind of the record of an update that was taken by its hash. Its certificate may be false.
const HashedNote = wire.Proposal

// postponed is the old updates whose certificates are to be checked once the peer has caught up.
//
// Invariant: such an update is served to nobody. It enters the ledger only if a certified head leads to its name, which
// shows that an honest witness had it. If it adds to the list, that head must be trusted, and the update is synced first.
type postponed struct {
	byName map[rules.Name]unchecked
	order  flow.FIFO[rules.Name]
	// bytes leaves out those that are logged. Liars cannot add to them.
	bytes int
}

type unchecked struct {
	wire.Message
	from roster.ID
	// bytes is 0 if it is logged.
	bytes int
}

// Postpone takes a fetched update unchecked, and says whether it did.
func (f *Feed) Postpone(now role.Moment, from roster.ID, m wire.Message, u rules.Update) bool {
	adds := func(e rules.Entry) bool { return !f.List.Has(e) }
	if now.Wall.Sub(u.Time) < params.Fresh || u.IsHead() && u.Time.After(f.Newest) { // That may lead to all the others.
		return false
	}
	f.tookAt = now.Mono
	name := u.Name()
	trusted := slices.ContainsFunc(f.waiting[name], func(head *record) bool { return head.trusted })
	// What adds nothing is listed on a trusted head's word too, since the list's later entry may be held. No such head may lead to an earlier version's.
	mayLackWord := len(u.Entries) > 0 && u.Version < f.owner.Rosters.At(now.Epoch).Version
	if slices.ContainsFunc(u.Listed(), adds) || mayLackWord || f.postponed.bytes >= params.WaitingBytes {
		return trusted && !f.superseded(u.Period) && f.takeHashed(unchecked{m, from, 0}, name, u.Proposal)
	}
	f.postpone(name, unchecked{m, from, flow.Overhead + len(m.Body)})
	if len(f.waiting[name]) > 0 {
		f.enterPostponed(name, now.Mono-params.OweAfter, trusted)
	}
	return true
}

// takeHashed logs an update on the word of a trusted head.
func (f *Feed) takeHashed(m unchecked, name rules.Name, p rules.Proposal) bool {
	if _, logged := f.disk.Append(wire.Message{Kind: HashedNote, Period: m.Period, Body: m.Body}); !logged {
		return false
	}
	f.postpone(name, unchecked{m.Message, m.from, 0})
	f.unsynced.Push(arrival{mark: f.disk.Appended(), update: unsigned(p), name: name, came: f.tookAt, since: f.tookAt - params.OweAfter, trusted: true})
	f.taken++
	return true
}

// unsigned returns an arrival's update, for a proposal whose certificate has not been checked.
func unsigned(p rules.Proposal) rules.Update {
	p.Entries = p.Listed()
	return rules.Update{Proposal: p}
}

// ReplayHashed takes a HashedNote from the log.
func (f *Feed) ReplayHashed(m wire.Message) {
	m.Kind, m.Body = wire.Update, slices.Clone(m.Body)
	if u, err := rules.ReadUpdate(m); err == nil && !f.LacksRoster(m.Version) && f.records[u.Name()] == nil {
		f.postpone(u.Name(), unchecked{m, f.owner.Self, 0})
		f.show(arrival{update: unsigned(u.Proposal), name: u.Name(), since: -params.OweAfter})
	}
}

func (f *Feed) postpone(name rules.Name, u unchecked) {
	p := &f.postponed
	before, known := p.byName[name]
	p.byName[name], p.bytes = u, p.bytes+u.bytes-before.bytes
	if !known {
		p.order.Push(name)
	}
	f.Updates.Dismiss(name.Period, NameOf(name.Digest))
}

// enterPostponed is for a name that a head leads to. The list has as much as its entries, but perhaps
// only in a later update that is still held. Others then show these, so they must be listed too.
func (f *Feed) enterPostponed(name rules.Name, since time.Duration, trusted bool) {
	m := f.postponed.byName[name]
	if m.bytes == 0 || f.records[name] != nil {
		return
	}
	u, _ := rules.ReadUpdate(m.Message) // It has been read before.
	if len(u.Entries) > 0 && trusted && !f.superseded(u.Period) && f.takeHashed(m, name, u.Proposal) {
		return
	}
	f.enter(arrival{update: unsigned(u.Proposal), name: name, since: since, made: -params.Fresh, trusted: trusted})
}

// Resume gives back the update that was postponed first, to be taken as if it had just come. If it is false, it is fetched again.
func (f *Feed) Resume() (from roster.ID, m wire.Message, found bool) {
	for p := &f.postponed; p.order.Len() > 0; {
		name := p.order.Pop()
		u := p.byName[name]
		delete(p.byName, name)
		if p.bytes -= u.bytes; f.records[name] == nil || f.records[name].signers == nil { // The log may have had a checked copy too.
			f.Updates.Forget(name.Period, NameOf(name.Digest))
			return u.from, u.Message, true
		}
	}
	return 0, m, false
}
