package juror

import (
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// ballotNameBytes is how much of a proposal's digest a vote names it by.
const ballotNameBytes = 8

// A ballot is one of this juror's proposals, and the votes that have come for it.
type ballot struct {
	motion
	class class
	votes map[int][]byte // by rank
	// asked has a place for each rank whose vote is wanted. It says that the proposal was sent on the present link.
	asked   []bool
	widened bool
	// It had so many votes at countedAt, and fewer before. The last few are not counted.
	counted   int
	countedAt time.Duration
	// Once the votes have failed together, suspects has the groups of ranks that are yet to be checked, and sound the votes that have held.
	suspects [][]int
	sound    map[int][]byte
	// update is set once it is certified. loaded says that another ballot has its entries too. readyAt is the later of those times.
	readyAt time.Duration
	update  *rules.VerifiedUpdate
	loaded  bool
}

// TakeVote takes a juror's vote. It is not checked until there is a majority, and then all at once.
func (j *Juror) TakeVote(from roster.ID, body []byte) {
	rank, sits := j.jury.Rank(from)
	if !sits || len(body) != ballotNameBytes+sig.VoteSize {
		return
	}
	if rank < len(j.votedAt) && string(j.lastPulse[:ballotNameBytes]) != string(body[:ballotNameBytes]) {
		j.votedAt[rank] = j.tickedAt
	}
	for _, b := range j.ballots {
		if string(b.digest[:ballotNameBytes]) == string(body[:ballotNameBytes]) && rank < len(b.asked) && b.votes[rank] == nil {
			b.votes[rank] = body[ballotNameBytes:]
		}
	}
}

func (j *Juror) carries(votes map[int][]byte) bool {
	return j.jury.Carries(func(rank int) bool { return votes[rank] != nil })
}

// ask sends a ballot's proposal to those who lack it, as their links come up. So a ballot outlasts a cut.
func (j *Juror) ask(now role.Moment, b *ballot, up func(rank int) bool) {
	if len(b.votes) > b.counted && !j.nearlyCarries(b) || now.Headless || b.IsPulse() && j.withholds() { // Those stop honest votes too.
		b.counted, b.countedAt = len(b.votes), now.Mono
	}
	reach := len(j.jury.Jurors)
	if rest := reach - len(b.asked); rest > 0 && j.needsAll(now, b, up) {
		b.asked, b.widened = append(b.asked, make([]bool, rest)...), now.Mono > b.began
	} else if !j.mayNeedAll(now, b) {
		reach = len(b.asked)
	}
	if reach > j.reach {
		j.linked, j.reach, j.out.Relink = true, reach, true
	}
	var to []roster.ID
	for rank, asked := range b.asked {
		if b.asked[rank] = b.votes[rank] != nil || up(rank); b.asked[rank] && !asked {
			to = append(to, j.jury.Jurors[rank])
		}
	}
	if len(to) > 0 {
		j.send(wire.Message{Kind: wire.Proposal, Period: b.Period, Body: b.Pack(), Loud: b.class.mayBeJunk()}.ForEach(to)...)
	}
}

// count makes an update of a ballot that has a majority of true votes, and says whether it has one.
func (j *Juror) count(b *ballot, checks *int) bool {
	for b.update == nil && (len(b.suspects) > 0 || j.carries(b.votes)) {
		votes := b.sound
		switch {
		case j.carries(votes): // Or liars could prolong the search, with a false vote in each tick.
		case len(b.suspects) == 0:
			votes = b.votes
		case *checks == 0:
			return false
		default:
			*checks--
			j.checkSuspects(b)
			continue
		}
		certificate, _ := j.seat.Rules.Certify(j.jury, votes)
		if u, err := j.seat.Rules.VerifyUpdate(j.jury, rules.Update{Proposal: b.Proposal, Certificate: certificate}); err == nil {
			b.update, j.most[b.class] = &u, min(rules.MaxEntries, max(j.most[b.class], 2*len(b.Entries)))
		} else if unchecked := slices.DeleteFunc(slices.Sorted(maps.Keys(votes)), func(rank int) bool { return b.sound[rank] != nil }); len(unchecked) > 0 {
			b.suspects = append(b.suspects, unchecked)
		} else {
			break
		}
	}
	return b.update != nil
}

// checkSuspects takes one step of the search for false votes, which goes by halving.
func (j *Juror) checkSuspects(b *ballot) {
	last := len(b.suspects) - 1
	ranks := slices.DeleteFunc(slices.Clone(b.suspects[last]), func(rank int) bool { return b.votes[rank] == nil })
	if b.suspects = b.suspects[:last]; len(ranks) == 0 {
		return
	}
	votes := map[int][]byte{}
	for _, rank := range ranks {
		votes[rank] = b.votes[rank]
	}
	switch c, ok := j.seat.Rules.Certify(j.jury, votes); {
	case ok && j.seat.Rules.VotesHold(j.jury, c, b.digest):
		maps.Copy(b.sound, votes)
	case len(ranks) > 1:
		b.suspects = append(b.suspects, ranks[len(ranks)/2:], ranks[:len(ranks)/2])
	default:
		j.out.Liars = append(j.out.Liars, role.Offence{Link: j.jury.Jurors[ranks[0]], Kind: wire.Vote})
		for _, other := range j.ballots {
			if other.sound[ranks[0]] == nil {
				delete(other.votes, ranks[0])
			}
		}
	}
}
