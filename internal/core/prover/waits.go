package prover

// A juror sees only the proofs that have reached it, and in an overload most recounts have not. So a prover times what it has yet to see listed.
//
// Liars can make their items look ordinary to members, and loud to the jury. So an item must be ordinary to the peer's juror too,
// and its wait counts only while the peer's machine is full.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// A wait is an ordinary item's for the least count that promise 1 allows. It is over when its watch has another, or none.
type wait struct {
	watch  *watch
	least  rules.Entry
	payers []roster.ID
	since  time.Duration // when the last of its reports came
}

// noteWait takes a plan that is due.
func (p *Prover) noteWait(now role.Moment, w *watch, due plan, payers []roster.ID) {
	if w.wasLoud = w.wasLoud || !p.isOrdinary(now, payers); w.wasLoud || p.doubts(due) {
		return
	}
	least := due.entry
	if due.debt == nil { // An entry for a later epoch only makes a listing last.
		least.CountedIn = min(least.CountedIn, w.newest)
	}
	if !due.urgent() {
		least.Count = (3*least.Count + 3) / 4
	}
	if w.wait == nil || p.isMet(w.wait.least) {
		if w.wait = nil; !p.isMet(least) {
			w.wait = &wait{watch: w, least: least, payers: payers, since: w.grownAt}
			p.waits.Push(w.wait)
		}
	}
}

func (p *Prover) isMet(e rules.Entry) bool { return p.list.Covered(e.Item, e.CountedIn) >= e.Count }

func (p *Prover) isOrdinary(now role.Moment, payers []roster.ID) bool {
	return p.ration.Ordinary(now.Mono, p.ration.Price(now.Mono, payers)) && (p.OrdinaryToJury == nil || p.OrdinaryToJury(now, payers))
}

// endWaits leaves in front the longest that is not over.
func (p *Prover) endWaits(now role.Moment) {
	for p.waits.Len() > 0 {
		first := p.waits.Front()
		if w := first.watch; w.wait == first {
			if p.watches[w.item] == w && !p.isMet(first.least) && p.list.Sure(first.least.CountedIn) {
				if w.wasLoud = w.wasLoud || !p.isOrdinary(now, first.payers); !w.wasLoud {
					return
				}
			}
			w.wait = nil
		}
		p.waits.Pop()
	}
}

// Behind returns for how long the member has had the reports that have waited longest for a listing or a count, if the peer's machine is full; or 0.
// It does not go by their dates, which liars can choose.
func (p *Prover) Behind(now role.Moment) time.Duration {
	if p.waits.Len() == 0 || !now.Pressed && !p.seat.HoldsMailBack(now, 1) {
		return 0
	}
	return now.Mono - p.waits.Front().since
}

// Swamped says whether many items are falling behind.
func (p *Prover) Swamped(now role.Moment) bool {
	return p.Behind(now) >= params.RefuseBehind(p.seat.EpochLength()) && p.waits.Len() > params.Overlap
}
