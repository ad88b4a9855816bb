package sim

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// makeHead has the stand-ins certify a firm head, as if their first honest rank had gathered a quorum of sound votes.
// It names the last head, and the updates that all stand-ins have got since. The witnesses that run are not asked.
func (r *standIns) makeHead() {
	witnesses := r.panels.Witnesses(r.epoch())
	able := slices.DeleteFunc(slices.Clone(witnesses.Jurors), func(id roster.ID) bool { return r.nodes[id].liar || r.nodes[id].dark })
	proposer := slices.IndexFunc(able, func(id roster.ID) bool { return r.nodes[id].standIn })
	quorum := rules.Quorum(len(witnesses.Jurors), r.Nodes)
	if len(able) < quorum || proposer < 0 {
		return
	}
	head := rules.Proposal{
		Period: witnesses.Period, Jury: rules.FirmHead, Time: r.wall().Truncate(time.Millisecond),
		Proposer: able[proposer], Names: r.unnamed,
	}
	name := head.Name()
	var votes []rules.Votes
	for _, id := range able[:quorum] {
		votes = append(votes, r.rules.VoteFor(witnesses, name.Digest, id, r.founded.Keys[id], true))
	}
	r.unnamed = []rules.Name{name}
	r.after(headBallot, func() { r.spread(head.With(r.rules.AddVotes(votes...))) })
}

// headBallot is about how long the votes for a head take to come through the committees, with round trips of 100 ms.
const headBallot = 700 * time.Millisecond
