package council

import (
	"encoding/json"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// membersJudge judges the first question: which ballots count.
type membersJudge struct{ *Council }

// Propose bundles every ballot, so that a liar's cannot take the place of an honest one.
func (j membersJudge) Propose() []byte {
	var ballots []change.Ballot
	for _, ballot := range j.ballots {
		if j.isRecent(ballot, ballotEpochs-1) { // An epoch may end before the others judge it.
			ballots = append(ballots, *ballot)
		}
	}
	if proposal, outcome, err := j.cfg.Base.Propose(change.Bundle(ballots)); err == nil && j.accepts(outcome.Ballots) {
		return proposal
	}
	return nil
}

func (j membersJudge) Valid(proposal []byte) bool {
	outcome, err := j.cfg.Base.Review(proposal)
	return err == nil && j.accepts(outcome.Ballots)
}

// accepts puts off a bundle that lacks a ballot, or a liar that times the call for each version could lead them all, and leave
// out the same one. It cannot refuse it for good, since a liar can keep its own from the leaders. So one leader,
// which is another for each version, has its turn first.
func (j membersJudge) accepts(bundle []change.Ballot) bool {
	var voters []int
	for _, ballot := range bundle {
		if !j.isRecent(&ballot, ballotEpochs) {
			return false
		}
		voters = append(voters, ballot.Authority)
	}
	all := uint64(len(j.ballots))
	if j.dueRounds > all+1 || uint64(j.members.Leader()) == j.cfg.Base.Roster.Version%all {
		return true
	}
	return !slices.ContainsFunc(j.ballots, func(b *change.Ballot) bool {
		return j.isRecent(b, ballotEpochs-1) && !slices.Contains(voters, b.Authority)
	})
}

// choice is an answer to the second question.
type choice struct {
	FromEpoch uint64        `json:"from_epoch"`
	Draws     []roster.Draw `json:"draws"`
}

// maxChoiceSize has room for a draw from each of the most authorities.
const maxChoiceSize = 32 << 10

func decodeChoice(value []byte) (c choice, err error) {
	if len(value) > maxChoiceSize {
		return c, fmt.Errorf("%d bytes is too long for the draws", len(value))
	}
	return c, json.Unmarshal(value, &c)
}

// seedJudge judges the second question: which draws make the seed, and from when.
type seedJudge struct{ *Council }

// firstEpochs returns when the version may take effect. A leader proposes
// the middle of the range, which holds though an epoch ends during its round.
func (j seedJudge) firstEpochs() (soonest, latest uint64) {
	if j.cfg.Base == nil {
		return 1, 1
	}
	soonest = max(j.epoch+roster.Notice, j.cfg.Base.Roster.FromEpoch+1)
	return soonest, soonest + 2
}

func (j seedJudge) Propose() []byte {
	soonest, latest := j.firstEpochs()
	c := choice{FromEpoch: (soonest + latest) / 2}
	for authority, s := range j.heard {
		if s.Draw == nil || len(c.Draws) == j.signers.Quorum {
			continue
		}
		if d := (roster.Draw{Authority: authority, Proof: *s.Draw}); j.drawsHold(j.outcome.Draft, d) {
			c.Draws = append(c.Draws, d)
		}
	}
	if len(c.Draws) < j.signers.Quorum {
		return nil
	}
	value, _ := json.Marshal(c) // Numbers always encode.
	return value
}

func (j seedJudge) Valid(value []byte) bool {
	c, err := decodeChoice(value)
	if soonest, latest := j.firstEpochs(); err != nil || c.FromEpoch < soonest || c.FromEpoch > latest {
		return false
	}
	return j.drawsHold(j.outcome.Draft, c.Draws...) && j.outcome.Draft.WithDraws(j.signers, c.Draws...).Seed != nil
}

func (c *Council) drawsHold(draft *roster.Roster, draws ...roster.Draw) bool {
	for _, d := range draws {
		if d.Authority < 0 {
			return false
		}
	}
	return draft.WithDraws(c.signers, draws...).CheckDraws(c.signers, c.cfg.Network) == nil
}
