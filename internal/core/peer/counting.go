//go:build !streams

package peer

// This file is what the rest of the peer knows of the counting plane: its state, and what it does at each turn of events.

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/arrears"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/inquiry"
	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/prover"
	"tallyfold.org/tallyfold/internal/core/reporter"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/core/window"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// counting is the plane's state for all versions.
type counting struct {
	pacing   pacing
	late     late
	refusals refusals
	shelves  map[uint64]*shelf // by epoch
	// unread has the records of versions under which the peer had no seat at its start. The roster, or its key, may yet come.
	unread   map[wire.Period][]logged
	unseated []ledger               // of those, and of the terms that have ended
	orphans  map[uint64][]store.Ref // by epoch

	window    *window.Store
	debts     *prover.Debts
	inquiries inquiry.Inquiries
	caughtUp  caughtUp
}

// counters are a term's roles in the plane. They are unset if the peer is not on its roster.
type counters struct {
	reporter   *reporter.Reporter
	member     *member.Member
	prover     *prover.Prover
	keeper     *window.Keeper // or else spares
	spares     *window.Spares
	unchecked  unchecked
	refiled    map[wire.Period]int     // how many of its reports have been given to another version
	copiedBack map[wire.Period]copying // its claims by the version that gets them
	// kept says that the member has caught up since the start, and notedIn when that was last logged.
	kept    bool
	notedIn uint64
}

// openCounting comes before the log is replayed.
func (p *Peer) openCounting() {
	p.counting = counting{
		pacing: pacing{intake: flow.Intake{}}, caughtUp: caughtUp{noted: map[uint64]uint64{}},
		shelves: map[uint64]*shelf{}, orphans: map[uint64][]store.Ref{}, unread: map[wire.Period][]logged{},
		late:   late{Queue: arrears.New(p.disk)},
		debts:  prover.NewDebts(p.disk, p.feed.List),
		window: window.New(p.cfg.Genesis, p.disk, p.reach()),
	}
}

// replayCounting takes a record that is none of the list's.
func (p *Peer) replayCounting(m wire.Message, body store.Ref) {
	switch m.Kind {
	case wire.Window:
		p.window.Replay(m)
	case prover.DebtNote:
		p.debts.Replay(m)
	case arrears.Note:
		p.late.Replay(m, body)
	case caughtUpNote:
		p.caughtUp.replayNote(m.Period)
	default:
		p.replayRoles(m, body)
	}
}

// startCounting comes after that.
func (p *Peer) startCounting() error {
	p.unseated = p.unseatedLedgers()
	p.window.Replayed(p.cfg.Restored || p.disk.Damaged)
	if p.window.FirstStart = p.cfg.FirstStart; p.cfg.Rebooted {
		p.window.Doubt()
	}
	return nil
}

// advanceCounting adds to the moment what only the plane knows.
func (p *Peer) advanceCounting() {
	p.now.Founding, p.now.Tight, p.now.Pace = p.caughtUp.founder, p.pacing.Tight, p.pacing.Pace
	p.now.RoundTrip = max(p.now.RoundTrip, p.pacing.mates.RoundTrip)
}

func (p *Peer) countingSynced() {
	for t := range p.seatedTerms {
		p.counts.savedReports += t.reporter.Synced()
	}
}

func (p *Peer) members(yield func(*member.Member) bool) {
	p.seatedTerms(func(t *term) bool { return yield(t.member) })
}

func (p *Peer) reporters(yield func(*reporter.Reporter) bool) {
	p.seatedTerms(func(t *term) bool { return yield(t.reporter) })
}

func (p *Peer) seatCounters(t *term) {
	t.refiled, t.copiedBack = map[wire.Period]int{}, map[wire.Period]copying{}
	t.reporter = reporter.New(t.seat, p.disk, p.feed.List, p.random)
	t.reporter.AllSeats = p.reporters
	t.member = member.New(t.seat, p.disk, p.feed.List, p.misses, p.random, p.now)
	t.member.AllSeats, t.unchecked = p.members, newUnchecked(t.seat.Sizes().Hops)
	p.seatKeeper(t)
	t.prover = prover.New(t.seat, t.member, p.feed.List, p.debts)
	p.replayUnread(t)
}

// reviewCounting is called at least once a second, before anything expires.
func (p *Peer) reviewCounting() {
	p.window.SetReach(p.reach())
}

// catchUpAnew is for a clock that has been put right.
func (p *Peer) catchUpAnew() {
	for t := range p.seatedTerms {
		if t.member.CatchUpAnew(p.now); t.keeper != nil {
			t.keeper.CatchUpAnew(p.now)
		}
	}
}

func (p *Peer) expireCounting(oldest uint64) {
	p.window.Expire(oldest)
	for t := range p.seatedTerms {
		t.member.Expire(oldest)
		t.prover.Expire(p.now)
	}
}

// dropFiles drops the expired epochs' files, and the peer's own reports in them. After a long absence that waits for the arrears.
func (p *Peer) dropFiles() {
	first := p.firstOwed(min(p.calendar.oldest, p.debts.FirstFile()))
	if first <= p.calendar.firstFile {
		return
	}
	p.calendar.firstFile = first
	p.disk.Drop(first)
	maps.DeleteFunc(p.unread, func(period wire.Period, _ []logged) bool { return period.Epoch < first })
	p.unseated = slices.DeleteFunc(p.unseated, func(l ledger) bool { return l.Epoch < first })
	for r := range p.reporters {
		r.Expire(first)
	}
}

// endCounting is for a term that is about to be dropped.
func (p *Peer) endCounting(t *term) {
	if t.seated() {
		t.reporter.Each(p.shelve)
		p.unseated = p.appendLedgers(p.unseated, t)
	}
}

// knows says whether the peer has verified a report already.
func (t *term) knows(epoch uint64, r evidence.Report) bool { return t.member.Knows(epoch, r) }

// tendMail sees to the peer's own mail that waits.
func (p *Peer) tendMail() {
	p.late.Tend(p.present())
	p.dateClaims()
	p.fileShelved()
	p.sweep()
	p.renewArrears()
}

// tickCounting is the turn of every role.
func (p *Peer) tickCounting() {
	p.now.StoredBytes = p.window.Bytes() + p.debts.Bytes()
	for t := range p.seatedTerms {
		p.now.StoredBytes += t.member.Bytes()
	}
	for t := range p.seatedTerms {
		p.tickFilings(t)
		p.tickCounters(t)
		p.tickListing(t)
	}
	p.copyBack()
	p.handOverOrphans()
	p.sendQuestions(p.inquiries.Repeat(p.now))
}

// tallies returns those that have been answered.
func (p *Peer) tallies() []Tally { return p.inquiries.Tick(p.now) }

// tickCounters is every handover between roles, in the order of a fingerprint's way.
func (p *Peer) tickCounters(t *term) {
	p.refileAll(t)
	due := p.due()
	t.prover.Replaced = t.version()+1 == due.version() && due.rules.Continues(due.rules.Roster.FromEpoch-1)
	t.prover.Collects, t.prover.Unsound, t.prover.LostDisk = t == due, !p.feed.Verdict.Sound, p.window.StartedBlank
	if due.seated() && t.version() < due.version() {
		p.send(due, t.member.HandOver(p.now, due.member)...)
	}
	open := func(m wire.Message) bool { return p.heard(t.seat.Router.Next(m, p.heard)) }
	if sentAt := t.reporter.CheckReceipts(p.now); sentAt > 0 {
		p.links.Hurry(sentAt)
	}
	p.send(t, t.reporter.Tick(p.now, open)...)

	p.tickKeeper(t)
	t.member.Memory = p.memoryOf(t)
	// What it lacks may be waiting unread.
	t.member.Batches.Backlog = p.pacing.backedUp || t.unchecked.main.hasBatch
	p.perform(t, t.member.Tick(p.now, p.heard))
	p.noteCaughtUp(t)
}

// hurryMail is for the end of a short stall.
func (p *Peer) hurryMail() {
	for t := range p.seatedTerms {
		t.reporter.Hurry()
	}
}

// resendMail is for the end of a cut.
func (p *Peer) resendMail() {
	for r := range p.reporters {
		r.Resend()
	}
}

func (t *term) followMate(id roster.ID) { t.member.Batches.Follow(id) }

func (p *Peer) countingLinkDown(id roster.ID) {
	for t := range p.seatedTerms {
		t.member.Batches.LinkDown(id)
	}
}

// missedFrom is for a neighbour of which some messages went unread.
func (p *Peer) missedFrom(from roster.ID) {
	for t := range p.seatedTerms {
		t.member.Batches.Doubt(p.now.Mono, from)
	}
}

func (p *Peer) describeMail(s *Status) {
	s.Queues = append(s.Queues, p.debts.Queue())
	s.HeldBack, s.PendingReports, s.Refusing = p.heldBack()+p.late.Len()+p.undated.closed.Len(), len(p.undated.has)+p.late.Len(), p.refusing()
}

func (p *Peer) heldBack() (reports int) {
	for t := range p.seatedTerms {
		reports += t.reporter.HeldBack()
	}
	return reports
}

func (p *Peer) describeCounters(s *Status, t *term) {
	s.Held = t.reporter.Held(p.now.Epoch-1) + t.reporter.Held(p.now.Epoch)
	s.PendingReports, s.TalliedReports, s.CatchingUp = s.PendingReports+t.reporter.Pending(p.now), t.member.Stored(), !t.member.Batches.Complete
	s.Queues = slices.Concat(s.Queues, t.member.Queues(), t.prover.Queues())
	if t.keeper != nil {
		s.CatchingUp = s.CatchingUp || !t.keeper.CaughtUp()
		s.Queues = append(s.Queues, flow.Queue{Name: "to_keep", Bytes: p.window.Bytes(), Dropped: t.keeper.Refused})
		s.LostUntil = t.keeper.LostUntil()
	}
}

// doubtDisk is for a start that may not have been the first after all.
func (p *Peer) doubtDisk() {
	p.window.FirstStart = false
	p.window.Doubt()
}
