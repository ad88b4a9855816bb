package witness

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// proposer is this witness's own heads.
type proposer struct {
	ballots []*ballot
	// againAt is, by kind, when it may next propose.
	againAt map[int]time.Duration
	// ends says, of each member that was last asked to gather votes, whether it has answered.
	ends map[roster.ID]bool
	// waryUntil is when it stops minding that a ballot had to be repeated.
	waryUntil time.Duration
}

// A ballot is one of this witness's heads, and the votes that have come for it.
type ballot struct {
	rules.Proposal
	box      *box
	proposed wire.Message
	opened   time.Duration
	repeated bool
}

func (w *Witness) propose(now role.Moment, heard func(roster.ID) bool) {
	v := w.seat.Rules
	for _, b := range w.ballots {
		if !b.repeated && now.Mono >= b.opened+max(params.Idle/2, w.ballotTime(now)) { // Links may have come up since.
			b.repeated, w.waryUntil = true, now.Mono+params.Ban
			w.ask(now, b, heard)
		}
	}
	if !w.book.Stores() { // Its head would leave out what others have long had.
		return
	}
	rank, _ := w.panels.Witnesses(now.Epoch).Rank(w.seat.Self)
	for kind := rules.BareHead; kind <= rules.ClosingHead; kind++ {
		if w.wants(now, kind) && w.isDue(now, rank, kind) && w.book.Valid(v.Period(now.Epoch)) && w.open(now, kind, heard) {
			// The later the rank, the more seldom it tries. Or after a long outage all would, all the time.
			w.againAt[kind] = now.Mono + params.Idle + w.wait(now, rank)*time.Duration(1+rank/params.Proposers)
		}
	}
}

// ballotTime returns about how long a head takes from being proposed to being seen.
func (w *Witness) ballotTime(now role.Moment) time.Duration {
	if w.seat.Rules.Layout.Meshed() {
		return 3 * now.RoundTrip
	}
	return 8 * now.RoundTrip
}

func (w *Witness) isDue(now role.Moment, rank, kind int) bool {
	due := w.due(now, rank, kind)
	hasOne := now.Pressed && slices.ContainsFunc(w.ballots, func(b *ballot) bool { return b.Jury == kind })
	if hasOne || now.Mono < max(due+w.wait(now, rank), w.againAt[kind]) {
		return false
	}
	if owner, ownersKind, slotted := w.slot(now); slotted && kind != rules.ClosingHead && (now.Pressed || rank >= params.Proposers) {
		return rank == owner && kind == ownersKind
	}
	// An earlier rank that has proposed is left a ballot's time. But only the first is, or liars in turn could make all doubt.
	for _, h := range w.hearings {
		if h.Jury == kind && h.rank < rank && h.came > due-params.Idle/2 {
			behind := w.wait(now, rank) - w.wait(now, h.rank+1)
			if now.Pressed { // That one is probably only slow, and so will each be that is between.
				behind = max(behind, time.Duration(rank-h.rank-1)*now.Stretch(params.HeadStep))
			}
			return now.Mono >= h.came+min(w.ballotTime(now), now.Stretch(params.Idle/2))+behind
		}
	}
	return true
}

// slot is for when all are stale although heads are being proposed. More proposals would then only add to the load, so ranks take
// turns by the clock, one in each params.Idle. Liars can waste only their own turns, and the longer it lasts the more ranks have one.
func (w *Witness) slot(now role.Moment) (rank, kind int, slotted bool) {
	since := now.Mono - max(w.last(now, 0, rules.FirmHead), w.last(now, 0, rules.BareHead), w.restedAt)
	if since < params.Fresh || len(w.hearings) == 0 {
		return 0, 0, false
	}
	slot := int(now.Wall.Sub(w.seat.Rules.Genesis.Start) / params.Idle)
	ranks := min(params.Proposers*int(since/params.Fresh), len(w.panels.Witnesses(now.Epoch).Jurors))
	if kind = rules.FirmHead; (slot%ranks+slot/ranks)%3 == 0 {
		kind = rules.BareHead
	}
	return slot % ranks, kind, true
}

// open proposes a head, unless it would need an anchor that the witness lacks.
func (w *Witness) open(now role.Moment, kind int, heard func(roster.ID) bool) bool {
	v := w.seat.Rules
	anchor, anchored := w.book.Anchor(v.Roster, v.Previous, now.Epoch)
	if kind != rules.BareHead && !anchored {
		return false
	}
	head := rules.Proposal{Period: v.Period(now.Epoch), Jury: kind, Time: now.Wall.Truncate(time.Millisecond), Proposer: w.seat.Self}
	head.Names = w.book.Names(max(now.Mono-params.NameAfter, w.owedSince()), now.Epoch)
	if kind == rules.ClosingHead { // Others may have closed later.
		head.Names = w.book.Names(now.Mono, now.Epoch)
	}
	if anchor != nil && !slices.Contains(head.Names, anchor[0]) {
		head.Names = append(head.Names[:min(len(head.Names), rules.MaxNames-1)], anchor...)
	}
	head.Past = w.book.Past(head)
	b := &ballot{Proposal: head, box: w.newBox(head.Name()), opened: now.Mono}
	b.proposed, w.ballots = Proposed(v.Network, w.seat.Key, head), append(w.ballots, b)
	w.ask(now, b, heard)
	return true
}

// width returns on how many paths to ask each committee: as many as a report takes, unless nearly all have been answering.
// Each path costs a check at its end, and every member a question and a vote.
func (w *Witness) width(now role.Moment) int {
	silent := 0
	for _, answered := range w.ends {
		if !answered {
			silent++
		}
	}
	if now.Mono < w.waryUntil || silent*params.CutShare >= len(w.ends) {
		if now.Pressed { // Then slowness is likelier than liars, and the repeat takes as many again.
			return (w.seat.Sizes().Paths + 1) / 2
		}
		return w.seat.Sizes().Paths
	}
	return params.FewHeadPaths
}

// ask sends a proposed head to every witness, or on some paths to each committee. A pressed one leaves out those of which two thirds have voted.
func (w *Witness) ask(now role.Moment, b *ballot, heard func(roster.ID) bool) {
	layout, witnesses, m := w.seat.Rules.Layout, b.box.witnesses, b.proposed
	if layout.Meshed() {
		w.send(m.ForEach(witnesses.Jurors)...)
		return
	}
	shut := func(path int) bool { return !heard(layout.At(w.seat.Committee(), path)) }
	width := w.width(now)
	w.ends = map[roster.ID]bool{}
	for _, committee := range witnesses.Committees {
		if i, found := b.box.find(committee); found && now.Pressed && 3*b.box.groups[i].best().Count() >= 2*layout.Size(committee) {
			continue
		}
		paths := slices.DeleteFunc(w.random.Perm(layout.Size(committee)), shut)
		for _, path := range paths[:min(len(paths), width)] {
			w.ends[layout.At(committee, path)] = false
			w.send(m.Along(path, w.seat.Self, layout.At(committee, path)))
		}
	}
}

// certify makes a head of each ballot that has enough true votes.
func (w *Witness) certify(now role.Moment, checks *int) {
	v := w.seat.Rules
	w.ballots = slices.DeleteFunc(w.ballots, func(b *ballot) bool {
		other := w.book.Prompt(b.Version, b.Jury)
		overtaken := other != nil && other.Made > b.opened-params.Idle/2
		if overtaken || now.Mono > b.opened+params.BallotLife {
			return true
		}
		witnesses := b.box.witnesses
		votes, enough := b.box.count(checks, func(vs rules.Votes) bool { return v.Suffice(witnesses, b.Jury, vs) })
		if !enough {
			return false
		}
		if head, err := v.VerifyUpdate(witnesses, b.With(votes)); err == nil {
			w.out.Certified = append(w.out.Certified, head)
		}
		return true
	})
}
