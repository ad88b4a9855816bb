package witness

import (
	"bytes"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

type asker struct {
	proposer roster.ID
	kind     int
}

// A hearing is a proposed head, and those who wait for this witness's vote for it.
type hearing struct {
	rules.Proposal
	name     rules.Name
	proposed wire.Message
	rank     int
	came     time.Duration

	// inTurn says that its rank's turn has come. Until then nothing is done for it.
	inTurn  bool
	refused bool
	vote    *wire.Message
	// askers has the neighbours that wait for the vote.
	askers []roster.ID
	// gathering is set if the proposer has asked this witness for its committee's votes.
	gathering *gathering
}

// settled says that the head was refused, or that nobody waits for its vote any more.
func (h *hearing) settled() bool {
	return h.refused || h.vote != nil && h.askers == nil && h.gathering == nil
}

// TakeHead takes a proposed head from its proposer, or from a mate that gathers votes. It returns what that cost,
// and false if no honest peer would have sent it.
func (w *Witness) TakeHead(now role.Moment, from roster.ID, m wire.Message) (work params.Work, honest bool) {
	if m.Routed && w.seat.Rules.Layout.Meshed() {
		return 0, false
	}
	i := slices.IndexFunc(w.hearings, func(h *hearing) bool { return h.Period == m.Period && bytes.Equal(h.proposed.Body, m.Body) })
	if i < 0 {
		i = len(w.hearings)
		if work, honest = w.admit(now, from, m); i == len(w.hearings) {
			return work, honest
		}
	}
	switch h := w.hearings[i]; {
	case m.Routed && (m.Origin != h.Proposer || !slices.Contains(w.seat.Router.Serves, m.Path)):
		return work, false
	case m.Routed && h.gathering == nil:
		h.gathering = &gathering{path: m.Path, box: w.newBox(h.name)}
	case !m.Routed && !slices.Contains(h.askers, from):
		h.askers = append(h.askers, from)
	}
	return work, true
}

// admit opens a hearing, unless the head is untimely, far ahead of its rank's turn, or beyond its proposer's ration.
func (w *Witness) admit(now role.Moment, from roster.ID, m wire.Message) (work params.Work, honest bool) {
	v := w.seat.Rules
	head, signature, err := ReadProposed(m)
	if err != nil || v.Genesis.EpochAt(head.Time) != head.Epoch {
		return 0, false
	}
	if !timely(now, head) {
		return 0, true
	}
	rank, sits := w.panels.Witnesses(head.Epoch).Rank(head.Proposer)
	if !sits || w.turn(now, rank, head.Jury) > now.Mono+params.HeadLife {
		return 0, sits
	}
	name := head.Name()
	key, _ := v.Roster.Key(head.Proposer)
	direct := v.Layout.Meshed() && from == head.Proposer // The link shows whose it is, and it goes no farther.
	if !direct && !v.Network.Verify(key, rules.HeadDomain, name.Digest[:], signature) {
		return params.SignatureWork, false
	}
	by := asker{head.Proposer, head.Jury}
	if w.rations[by] == nil {
		w.rations[by] = new(flow.NewBucket(1/params.HeadRation.Seconds(), 2))
	}
	if w.rations[by].Take(now.Mono) {
		w.hearings = append(w.hearings, &hearing{Proposal: head, name: name, proposed: m, rank: rank, came: now.Mono})
	}
	return params.SignatureWork, true
}

// timely keeps a liar from having a head certified that would look fresh later.
func timely(now role.Moment, head rules.Proposal) bool {
	age := now.Wall.Sub(head.Time)
	return -2*clock.Skew <= age && age <= 2*clock.Skew+params.HeadLife
}

// turn returns when a rank may have votes: after about half of its wait, since witnesses see heads at different times.
// Otherwise every liar could have heads certified as often as the first rank.
func (w *Witness) turn(now role.Moment, rank, kind int) time.Duration {
	if rank == 0 && kind != rules.BareHead {
		return 0
	}
	return w.due(now, rank, kind) - params.Idle/2 + w.wait(now, rank)/2
}

// attend votes, and gathers votes.
func (w *Witness) attend(now role.Moment, heard func(roster.ID) bool, checks *int) {
	// One is kept for as long as it is timely, or anyone could repeat it and so spend its proposer's ration.
	w.hearings = slices.DeleteFunc(w.hearings, func(h *hearing) bool { return !timely(now, h.Proposal) })
	for _, h := range w.hearings {
		if now.Mono > h.came+params.HeadLife || h.settled() {
			continue
		}
		if other := w.book.Prompt(h.Version, h.Jury); other != nil && other.Name() == h.name {
			continue
		}
		if h.inTurn = h.inTurn || now.Mono >= w.turn(now, h.rank, h.Jury); !h.inTurn {
			continue
		}
		if h.Jury != rules.BareHead && h.Time.After(now.Wall) && w.book.WaitsForDates(h.Version) { // It would let peers deny beyond params.LongLease.
			continue
		}
		if h.vote == nil && !h.refused && w.mayJudge(h.Proposal) {
			w.judge(now, h)
		}
		if h.vote == nil { // Nor does it ask its mates, or liars could have each member copy junk to all of them.
			continue
		}
		w.out.Send(h.vote.ForEach(h.askers)...)
		if h.askers = nil; h.gathering != nil {
			w.gather(now, h, heard, checks)
		}
	}
}

// mayJudge says whether a head need wait no longer for this witness's verdict.
func (w *Witness) mayJudge(head rules.Proposal) bool {
	v, book := w.seat.Rules, w.book
	switch {
	case !w.sits(head.Epoch):
		return false
	case head.Jury >= rules.ClosingHead && !book.Keeps(v.Roster.Version+1): // A restart would forget the promise to sign no more heads.
		return false
	case head.Jury == rules.HandoverHead:
		return len(v.Later) > 0
	case head.Jury == rules.ClosingHead && !w.closed:
		return false
	case head.Jury < rules.ClosingHead && len(v.Later) > 0 && (w.closed || head.Epoch >= v.Later[0].FromEpoch):
		return false
	case head.Jury < rules.ClosingHead && book.MayHaveHandedOver:
		return false
	case !book.Stores(), !book.Holds(head):
		return false
	case !book.Verdict.SoundFor(head.Epoch) && !book.CaughtUp():
		return false
	case head.Jury == rules.BareHead:
		return true
	case book.Truncated && !book.Verdict.SoundFor(head.Epoch): // With its vote, every member's would pass for all that was listed.
		return false
	}
	anchor, anchored := book.Anchor(v.Roster.Version, head.Epoch)
	return anchored && (anchor == nil || book.NamesAnAnchor(head))
}

// owedSince returns the time from before which a head must cover all that this witness has, however soon it is proposed.
func (w *Witness) owedSince() time.Duration { return max(w.closedAt, w.book.Verdict.SoundAt) }

func (w *Witness) judge(now role.Moment, h *hearing) {
	// One that is dated ahead stays fresh for longer, so it must cover more.
	since := max(h.came, now.Mono+h.Time.Sub(now.Wall)) - params.OweAfter
	if h.Jury != rules.HandoverHead {
		h.refused = !w.book.Continues(since, h.Proposal) || !w.book.Approve(max(since, w.owedSince()), h.Proposal)
	}
	if h.refused {
		return
	}
	sound := w.book.Verdict.SoundFor(h.Epoch)
	vote := w.seat.Rules.VoteFor(w.panels.Witnesses(h.Epoch), h.name.Digest, w.seat.Self, w.seat.Key, sound)
	h.vote = new(Voted(h.name, vote))
}
