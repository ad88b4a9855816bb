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

// postponed is the updates whose certificates are to be checked once the peer has caught up. About half of what it
// fetches is old heads and pulses, and entries that later ones have raised. Those matter only to the wholeness of a head.
//
// Invariant: such an update is not logged, listed or served. It enters the ledger only
// if a certified head leads to its name, which shows that an honest witness had it.
type postponed struct {
	byName map[rules.Name]unchecked
	order  flow.FIFO[rules.Name]
	bytes  int
}

type unchecked struct {
	wire.Message
	from roster.ID
}

// Postpone takes a fetched update unchecked, and says whether it did. Beyond params.WaitingBytes it takes none.
func (f *Feed) Postpone(now role.Moment, from roster.ID, m wire.Message, u rules.Update) bool {
	adds := func(e rules.Entry) bool { return !f.List.Has(e) }
	p := &f.postponed
	if now.Wall.Sub(u.Time) < params.Fresh || p.bytes >= params.WaitingBytes || slices.ContainsFunc(u.Entries, adds) {
		return false
	}
	name := u.Name()
	p.byName[name], p.bytes = unchecked{m, from}, p.bytes+flow.Overhead+len(m.Body)
	p.order.Push(name)
	f.Updates.Dismiss(name.Period, NameOf(name.Digest))
	if len(f.waiting[name]) > 0 {
		f.enterPostponed(name, now.Mono-params.OweAfter)
	}
	return true
}

// enterPostponed is for a name that a head leads to.
func (f *Feed) enterPostponed(name rules.Name, since time.Duration) {
	if m, has := f.postponed.byName[name]; has && f.records[name] == nil {
		u, _ := rules.ReadUpdate(m.Message) // It has been read before.
		u.Certificate, u.Unsound = rules.Certificate{}, rules.Certificate{}
		f.enter(arrival{update: u, name: name, since: since})
	}
}

// Resume gives back the update that was postponed first, to be taken as if it had just come. If it is false, it is fetched again.
func (f *Feed) Resume() (from roster.ID, m wire.Message, found bool) {
	p := &f.postponed
	if p.order.Len() == 0 {
		return 0, m, false
	}
	name := p.order.Pop()
	u := p.byName[name]
	delete(p.byName, name)
	p.bytes -= flow.Overhead + len(u.Body)
	f.Updates.Forget(name.Period, NameOf(name.Digest))
	return u.from, u.Message, true
}
