package prover

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
)

// awaited is the first proof of an item whose holders are ordinary.
type awaited struct {
	rules.Entry
	since time.Duration
}

// KeptWaiting says whether, of the first proofs that have had time enough since the last call, most are not listed.
// Every peer is a member, so all see a jury that falls behind, however few sit on it.
func (p *Prover) KeptWaiting(now role.Moment) bool {
	late := 0
	for p.awaited.Len() > 0 && now.Mono-p.awaited.Front().since > params.LateProof {
		if a := p.awaited.Pop(); p.list.Covered(a.Item, a.CountedIn) > 0 {
			late--
		} else {
			late++
		}
	}
	return late > 0
}
