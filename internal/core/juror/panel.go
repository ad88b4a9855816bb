package juror

// Recounts are most of a jury's work, and are in no hurry. So only a panel verifies them: a majority, and a few to spare.
// The other jurors let their copies lie. A certificate takes as many votes as ever, so a panel that liars have joined costs only time.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// shelf has the recounts that lie unverified unless a proposal demands them.
type shelf struct {
	flow.FIFO[shelved]
	bytes int
}

type shelved struct {
	*candidate
	until time.Duration
}

// patience is how long a panel is given.
func (j *Juror) patience() time.Duration { return min(j.gathering(recount), params.Idle) }

// shelve lets a recount lie for as long as the lead may take to have it certified.
func (j *Juror) shelve(now role.Moment, c *candidate) {
	j.enter(now, c)
	j.shelf.Push(shelved{c, now.Mono + params.Heartbeat + j.gathering(recount) + j.patience()})
	j.shelf.bytes += c.bytes
}

// clearShelf queues what has lain too long: perhaps no proposer has it, and mates are told only of what is verified.
// The shelf is short, so that a ballot never demands more than there is time to verify.
func (j *Juror) clearShelf(now role.Moment) {
	for j.shelf.Len() > 0 && (j.shelf.Front().until <= now.Mono || j.shelf.bytes > params.WaitingBytes/2) {
		c := j.shelf.Pop().candidate
		if j.shelf.bytes -= c.bytes; !c.taken && (j.demanded[c.key] || j.isNews(c.key, c.entry())) {
			j.queue(now, c)
		} else {
			j.withdraw(c)
		}
	}
}

// panel returns the jurors to whom a proposal of a class goes first, and the rest. It has those who were quickest to
// sign the last listing, and the other proposers, who must know what has been proposed.
func (j *Juror) panel(now role.Moment, of class) (asked, rest []roster.ID) {
	if of != recount || j.quickest.Signers == nil || now.Pressed || now.Mono < j.wideUntil {
		return j.jury.Jurors, nil
	}
	for rank, id := range j.jury.Jurors {
		if j.quickest.Signed(rank) || rank < params.Proposers || rank == j.rank || j.random.IntN(params.SpareOdds) == 0 {
			asked = append(asked, id)
		} else {
			rest = append(rest, id)
		}
	}
	return asked, rest
}

// widen puts to the rest of the jury each proposal for which its panel has had time enough.
func (j *Juror) widen(now role.Moment) {
	for _, b := range j.ballots {
		if opened := b.expires - params.BallotLife; b.unasked != nil && now.Mono >= opened+j.patience() {
			j.ask(b, b.unasked)
			b.unasked, b.expires, j.wideUntil = nil, now.Mono+params.BallotLife, now.Mono+params.Ban
		}
	}
}
