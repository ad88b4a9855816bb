//go:build !streams

package peer

// This file keeps reports and files until the provers have made debts of what the list lacks: see prover.Debts.

import (
	"math"

	"tallyfold.org/tallyfold/internal/rules"
)

func (p *Peer) tickDebts() {
	p.debts.Tick(p.now, p.calendar.oldest, p.calendar.oldest+keptEpochs, p.ownTerm().rules.Roster.Len())
}

// firstUnproved returns the first epoch whose reports some prover has yet to look at for the last time.
func (p *Peer) firstUnproved() uint64 {
	first := uint64(math.MaxUint64)
	for t := range p.seatedTerms {
		if t.rules.Roster.FromEpoch <= p.now.Epoch {
			first = min(first, t.prover.FirstNeeded())
		}
		if epoch, lags := t.firstUntaken(); lags { // A keeper may yet name items to the prover.
			first = min(first, epoch)
		}
	}
	return first
}

// isClosing says whether a term's prover has yet to look at reports that would have expired by now, as after an outage.
func (p *Peer) isClosing(t *term) bool {
	return t.seated() && t.prover.FirstNeeded() < rules.Before(p.now.Epoch, keptEpochs)
}
