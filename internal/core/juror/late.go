package juror

// Anyone can replay a true proof. So a late one is heard only if it would raise what has been listed since its epoch.
//
// A juror that has missed some listings cannot tell, until it has their summaries. It then hears the proof, if none of those covers it.
// But the others may know of a listing that no summary has. So it never waits for that case, and proposes it apart.

import (
	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// repeats says whether a proof would only make a listing last longer.
func (j *Juror) repeats(proof rules.Proof, e rules.Entry) bool {
	return proof.Late() && j.list.Covered(e.Item, proof.CountedIn) >= e.Count && !j.list.Has(e)
}

func (j *Juror) awaitsPast(now role.Moment, proof rules.Proof) bool {
	return proof.Late() && j.list.Refilling(proof.CountedIn, now.Epoch)
}

func (j *Juror) doubts(proof rules.Proof) bool {
	return proof.Late() && j.list.Doubts(proof.Item, proof.CountedIn)
}

// payers returns the names under which a proof is paid for. What may be a replay makes no fresh report dear.
func (j *Juror) payers(proof rules.Proof) []roster.ID {
	if !j.doubts(proof) {
		return j.seat.Rules.Payers(proof)
	}
	return lo.Map(proof.Holders(), func(id roster.ID, _ int) roster.ID { return j.seat.Rules.Payer(id, true) })
}

// isSettled says whether the list has, or has had, what an exhibit proves.
func (j *Juror) isSettled(x *exhibit) bool {
	return j.isListed(x.point, x.entry) || j.repeats(x.proof, x.entry)
}
