package witness

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// A ballot is one of this witness's heads, and the votes that have come for it.
type ballot struct {
	rules.Proposal
	box      *box
	proposed wire.Message
	opened   time.Duration
	// paths is on how many each committee is asked next, and askAt when.
	paths int
	askAt time.Duration
}

func (w *Witness) propose(now role.Moment) {
	if !w.book.Stores() { // Its head would leave out what others have long had.
		return
	}
	rank, _ := w.panels.Witnesses(now.Epoch).Rank(w.seat.Self)
	for kind := rules.BareHead; kind <= rules.HandoverHead; kind++ {
		if w.wants(now, kind) && w.isDue(now, rank, kind) && w.open(now, kind) {
			w.proposedAt[kind] = now.Mono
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
	due, wait, place := w.due(now, rank, kind), w.wait(now, rank), w.place(now, rank)
	// The later the rank, the more seldom it tries. Or after a long outage all would, all the time.
	rest := min(now.Stretch(params.Idle), params.BallotLife) + wait*time.Duration(1+place/params.Proposers)
	ballot := min(w.ballotTime(now), params.Idle/2)
	if w.leads(now, rank, kind) {
		rest, wait = params.Idle, min(wait, time.Duration(place+1)*params.HeadStep)
	} else { // Those that a leader has replaced get no more time for being slow.
		ballot = min(now.Stretch(ballot), params.Idle)
	}
	if last, has := w.proposedAt[kind]; now.Mono < due+wait || has && now.Mono < last+rest {
		return false
	}
	if owner, ownersKind, slotted := w.slot(now); slotted && kind < rules.ClosingHead && (now.Pressed || rank >= params.Proposers) {
		return rank == owner && kind == ownersKind
	}
	// An earlier rank that has proposed is left a ballot's time. But only the first is, or liars in turn could make all doubt.
	for _, h := range w.hearings {
		if h.Jury == kind && h.rank < rank && h.came > due-params.Idle/2 {
			return now.Mono >= h.came+ballot+now.Stretch(w.wait(now, rank)-w.wait(now, h.rank+1))
		}
	}
	return true
}

// leads says whether this witness is the first rank, or the one that made the last head. It then proposes on time, though its last
// ballot is still open. So however long ballots take, heads come as often as ever, and no other rank has cause to join in.
func (w *Witness) leads(now role.Moment, rank, kind int) bool {
	h := w.book.Prompt(w.seat.Rules.Roster.Version, kind)
	return rank == 0 || h != nil && h.Update().Proposer == w.seat.Self && now.Mono < h.Came+params.Silence && h.Update().Epoch == now.Epoch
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
func (w *Witness) open(now role.Moment, kind int) bool {
	v := w.seat.Rules
	head := rules.Proposal{Period: v.Period(now.Epoch), Jury: kind, Time: now.Wall.Truncate(time.Millisecond), Proposer: w.seat.Self}
	if kind != rules.HandoverHead && !w.fill(now, &head) {
		return false
	}
	w.ballots = append(w.ballots, &ballot{
		Proposal: head, box: w.newBox(head.Name()), proposed: Proposed(v.Network, w.seat.Key, head), opened: now.Mono, paths: params.FewHeadPaths,
	})
	return true
}

// fill gives a head its names and its past. It returns false for want of an anchor.
func (w *Witness) fill(now role.Moment, head *rules.Proposal) bool {
	anchor, anchored := w.book.Anchor(head.Version, now.Epoch)
	if head.Jury != rules.BareHead && !anchored {
		return false
	}
	head.Names = w.book.Names(max(now.Mono-min(params.NameAfter, w.ballotTime(now)), w.owedSince()), now.Epoch)
	if head.Jury == rules.ClosingHead { // Others may have closed later.
		head.Names = w.book.Names(now.Mono, now.Epoch)
	}
	if anchor != nil && !slices.Contains(head.Names, anchor[0]) {
		head.Names = append(head.Names[:min(len(head.Names), rules.MaxNames-1)], anchor...)
	}
	head.Past = w.book.Past(*head)
	return true
}

// ask sends a proposed head to every witness, or on some paths to each committee. Each path costs a check at its end, and every
// member a question and a vote. So a ballot begins with few, and takes three times as many whenever its time has doubled.
func (w *Witness) ask(now role.Moment, b *ballot, heard func(roster.ID) bool) {
	layout, witnesses, width := w.seat.Rules.Layout, b.box.witnesses, b.paths
	b.paths, b.askAt = min(3*width, w.seat.Sizes().Paths), now.Mono+max(now.Mono-b.opened, min(now.Stretch(5*now.RoundTrip), params.Idle))
	if layout.Meshed() {
		w.out.Send(b.proposed.ForEach(witnesses.Jurors)...)
		return
	}
	// The first paths are those of the last head's signers, who are up and quick. Liars can be too, so later ones are by chance alone.
	signed := map[roster.ID]bool{}
	if last := w.book.Prompt(b.Version, b.Jury); last != nil && width == params.FewHeadPaths {
		for _, id := range last.Update().Votes().All().Voters(last.Signers()) {
			signed[id] = true
		}
	}
	for _, committee := range witnesses.Committees {
		var tried, others []wire.Message
		for _, path := range w.random.Perm(layout.Size(committee)) {
			switch m := b.proposed.Along(path, w.seat.Self, layout.At(committee, path)); {
			case !heard(layout.At(w.seat.Committee(), path)):
			case slices.ContainsFunc(route.Way(nil, layout, m)[1:], func(id roster.ID) bool { return !signed[id] }):
				others = append(others, m)
			default:
				tried = append(tried, m)
			}
		}
		tried = append(tried, others...)
		w.out.Send(tried[:min(len(tried), width)]...)
	}
}

// certify makes a head of each ballot that has enough true votes.
func (w *Witness) certify(now role.Moment, checks *int) {
	v := w.seat.Rules
	w.ballots = slices.DeleteFunc(w.ballots, func(b *ballot) bool {
		other := w.book.Prompt(b.Version, b.Jury)
		overtaken := other != nil && other.Made > b.opened-params.Idle/2
		if b.Jury == rules.HandoverHead {
			overtaken = !w.wants(now, b.Jury)
		}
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
