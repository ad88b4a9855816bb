//go:build streams

package prover

// A juror sees only the proofs that have reached it, and in an overload most recounts have not. So a prover times what it has yet to see listed.
// Only ordinary items count, or junk would make peers stale.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// A wait is an item's for the least count that promise 1 allows. It is over when its watch has another, or none.
type wait struct {
	watch  *watch
	least  rules.Entry
	payers []roster.ID
	since  time.Duration
}

// noteWait takes a plan that is due.
func (p *Prover) noteWait(now role.Moment, w *watch, due plan, payers []roster.ID) {
	if w.wait != nil && !p.isListed(w.wait.least) || due.doubtful || !p.isOrdinary(now, payers) {
		return
	}
	least := due.Entry
	if !due.urgent() {
		least.Count = (3*least.Count + 3) / 4
	}
	w.wait = &wait{watch: w, least: least, payers: payers, since: w.grownAt}
	p.waits.Push(w.wait)
}

func (p *Prover) isOrdinary(now role.Moment, payers []roster.ID) bool {
	return p.ration.Ordinary(now.Mono, p.ration.Price(now.Mono, payers))
}

// endWaits leaves in front the first that is not over.
func (p *Prover) endWaits(now role.Moment) {
	for room := 4 * params.TickReports; room > 0 && p.waits.Len() > 0; room-- {
		first := p.waits.Front()
		if first.watch.wait == first && !p.isListed(first.least) && p.isOrdinary(now, first.payers) {
			return
		}
		p.waits.Pop()
	}
}

// Behind returns for how long an item has waited for its listing or its count, and who holds it.
func (p *Prover) Behind(now role.Moment) (waited time.Duration, payers []roster.ID) {
	if p.waits.Len() == 0 {
		return 0, nil
	}
	return now.Mono - p.waits.Front().since, p.waits.Front().payers
}
