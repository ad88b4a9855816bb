package juror

import (
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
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
	// narrowVotes counts those of the narrow part. The rest of the jury is asked at widenAt, which is then 0.
	narrowVotes int
	widenAt     time.Duration
	// Once the votes have failed together, suspects has the groups of ranks that are yet to be checked, and sound the votes that have held.
	suspects [][]int
	sound    map[int][]byte
}

// TakeVote takes a juror's vote. It is not checked until there is a majority, and then all at once.
// The whole jury's majority comes before the narrow part's quorum, so late votes count toward narrowing.
func (j *Juror) TakeVote(from roster.ID, body []byte) {
	rank, sits := j.jury.Rank(from)
	if !sits || len(body) != ballotNameBytes+sig.VoteSize {
		return
	}
	for _, b := range append(j.ballots, j.lastCertified) {
		if b == nil || string(b.digest[:ballotNameBytes]) != string(body[:ballotNameBytes]) || b.votes[rank] != nil {
			continue
		}
		if b.votes[rank] = body[ballotNameBytes:]; rank >= j.jury.NarrowRanks {
			continue
		}
		if b.narrowVotes++; b.narrowVotes == j.jury.NarrowQuorum()+params.SpareVotes && !b.IsPulse() { // Liars who bury an item still vote for pulses.
			j.width.Set(j.jury.Epoch, true)
		}
	}
}

func (j *Juror) carries(votes map[int][]byte) bool {
	return j.jury.Carries(func(rank int) bool { return votes[rank] != nil })
}

// counted leaves out the votes beyond the narrow part, while that is at work and has its quorum, or time to reach it.
func (j *Juror) counted(now role.Moment, b *ballot, votes map[int][]byte) map[int][]byte {
	if !j.narrow() || len(b.votes) == b.narrowVotes {
		return votes
	}
	narrow := maps.Clone(votes)
	maps.DeleteFunc(narrow, func(rank int, _ []byte) bool { return rank >= j.jury.NarrowRanks })
	if j.carries(narrow) || now.Mono < b.expires-params.BallotLife+j.patience(now, b.class) {
		return narrow
	}
	return votes
}

// count makes an update of a ballot that has a majority of true votes, and says whether it is over.
func (j *Juror) count(now role.Moment, b *ballot, checks *int) (over bool) {
	for len(b.suspects) > 0 || j.carries(j.counted(now, b, b.votes)) {
		votes := j.counted(now, b, b.sound)
		switch {
		case j.carries(votes): // Or liars could prolong the search, with a false vote in each tick.
		case len(b.suspects) == 0:
			votes = j.counted(now, b, b.votes)
		case *checks == 0:
			return false
		default:
			*checks--
			j.checkSuspects(b)
			continue
		}
		if !j.worthwhile(b.expires-params.BallotLife, b.points) { // A slow ballot must not make a pulse due.
			return true
		}
		certificate, _ := j.seat.Rules.Certify(j.jury, votes)
		if u, err := j.seat.Rules.VerifyUpdate(j.jury, rules.Update{Proposal: b.Proposal, Certificate: certificate}); err == nil {
			j.out.Certified, j.lastCertified = append(j.out.Certified, u), b
			j.most[b.class] = min(rules.MaxEntries, max(j.most[b.class], 2*len(b.Entries)))
			return true
		}
		unchecked := slices.DeleteFunc(slices.Sorted(maps.Keys(votes)), func(rank int) bool { return b.sound[rank] != nil })
		if len(unchecked) == 0 {
			return true
		}
		b.suspects = append(b.suspects, unchecked)
	}
	return false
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
		j.out.Liars = append(j.out.Liars, Liar{j.jury.Jurors[ranks[0]], wire.Vote})
		for _, other := range j.ballots {
			if other.sound[ranks[0]] == nil {
				delete(other.votes, ranks[0])
			}
		}
	}
}
