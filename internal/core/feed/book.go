package feed

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
)

// Book is what a witness reads of the ledger, in order to propose heads and vote on them.
type Book struct{ *Feed }

// Stores says whether the disk has all that the next head may have to cover. A witness goes on voting while it is less far behind than that.
func (b Book) Stores() bool {
	return !b.diskIsBehind(b.Standing.judgedAt.Mono - params.OweAfter + params.NameAfter)
}

// Keeps says whether the peer would still have a roster version after a restart.
func (b Book) Keeps(version uint64) bool { return b.owner.Kept == nil || version <= b.owner.Kept() }

// CaughtUp says whether the peer has been level with its neighbours since its start. Until then it may lack what it once had.
func (b Book) CaughtUp() bool { return b.caughtUpIn != 0 }

// due says whether a head of an epoch can name a record, which has been held since a time. An update that a head has named is due
// sooner, as a head that left it out would be a new lease to deny it. But not at once, or liars could spoil any ballot with a hoarded head.
func (b Book) due(r *record, epoch uint64, since time.Duration) bool {
	if r.namer != nil && r.namer.trusted {
		since += params.OweAfter - params.NameAfter
	}
	return r.since <= since && r.name.Epoch <= epoch && r.name.Epoch+rules.Retain >= epoch
}

// Names returns what a head must name: a parent, and all that has been owed since some time.
func (b Book) Names(since time.Duration, epoch uint64) (names []rules.Name) {
	if parent := newest(b.parents, epoch, b.confirms); parent != nil {
		names = append(names, parent.name)
	}
	owed := b.coverAnew(names)
	name := func(r *record) {
		if r.visited != b.visit && len(names) < rules.MaxNames && b.due(r, epoch, since) {
			names = append(names, r.name)
			b.cover(owed[0].place, r)
		}
	}
	for _, r := range slices.Backward(owed) {
		if r.visited != b.visit && r.namer != nil {
			name(r.namer)
		}
	}
	for _, r := range owed {
		name(r)
	}
	return names
}

// Holds says whether all that a head names is here, synced and whole.
func (b Book) Holds(head rules.Proposal) bool {
	return !slices.ContainsFunc(head.Names, func(n rules.Name) bool { return !b.records[n].whole() })
}

// Approve says whether a head which Holds covers all that has been owed since some time, and so deserves a vote.
// If so, what it names is offered at once. Or a hoard of heads could later have every peer fetch a hoard of updates.
func (b Book) Approve(since time.Duration, head rules.Proposal) bool {
	if !b.fair(since, head) {
		return false
	}
	for _, n := range head.Names {
		b.offer(b.records[n])
	}
	return true
}

func (b Book) fair(since time.Duration, head rules.Proposal) bool {
	aside, unnamed := 0, 0
	for _, n := range slices.Compact(slices.SortedFunc(slices.Values(head.Names), compareNames)) {
		switch r := b.records[n]; {
		case r.aside != store.Ref{}:
			aside++
		case r.place != 0 && r.namer == nil:
			unnamed++
		}
	}
	if aside > params.FetchWindow { // Every peer must fetch what a head names, so only a few may be useless.
		return false
	}
	if !head.Vouches() {
		return 2*unnamed >= rules.MaxNames
	}
	// Jurors that lack a disputed update cannot vote for naming it. If the rest insisted, there might be no majority either way.
	leftOut := func(r *record) bool {
		excused := func() bool { return r.namer == nil && b.inDispute(r) }
		return r.visited != b.visit && b.due(r, head.Epoch, since) && !excused()
	}
	return !slices.ContainsFunc(b.coverAnew(head.Names), leftOut)
}
