package prover

// A juror sees only the proofs that have reached it, and in an overload most recounts have not. So a prover times what it has yet to see listed.
//
// Liars can make their items look ordinary to members, and loud to the jury. So an item must be ordinary to the peer's juror too,
// and its wait counts only while the peer's machine is full.

import (
	"slices"
	"sort"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A wait is an ordinary item's for the least count that promise 1 allows. It is over when its watch has another, or none.
type wait struct {
	watch  *watch
	least  rules.Entry
	payers []roster.ID
	since  time.Duration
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
			w.wait = &wait{watch: w, least: least, payers: payers, since: p.dueSince(now, w, due)}
			place := sort.Search(len(p.waits), func(i int) bool { return p.waits[i].since > w.wait.since })
			p.waits = slices.Insert(p.waits, place, w.wait)
		}
	}
}

// dueSince returns when an item got the holder with which the list fell short. On full machines a report is long on its way, which only
// its date shows. Liars can choose that, so it is believed only as far as the way can have taken, or while the peer's own mail is as late.
func (p *Prover) dueSince(now role.Moment, w *watch, due plan) time.Duration {
	if !now.Pressed || len(due.holders) > params.ShareFactor*p.seat.Sizes().Need { // A long proof is seldom read.
		return w.grownAt
	}
	reports := p.source(w.item, due.entry.CountedIn).Reports(w.item, slices.Clone(due.holders))
	if len(reports) == 0 {
		return w.grownAt
	}
	dates := lo.Map(reports, func(r evidence.Report, _ int) time.Duration { return now.Mono - now.Wall.Sub(r.Original().Date()) })
	slices.Sort(dates)
	// So many reports fall due only with one more. Those that are no longer fresh make nothing due.
	before := max(p.seat.Sizes().Need-1, 4*p.list.Covered(w.item, due.entry.CountedIn)/3, lo.CountBy(due.holders, func(h member.Holder) bool { return h.Old }))
	since := min(w.grownAt, dates[min(len(dates)-1, before)])
	if p.AfterOutage {
		return since
	}
	return max(since, w.grownAt-now.Slow(params.Idle))
}

func (p *Prover) isMet(e rules.Entry) bool { return p.list.Covered(e.Item, e.CountedIn) >= e.Count }

func (p *Prover) isOrdinary(now role.Moment, payers []roster.ID) bool {
	return p.ration.Ordinary(now.Mono, p.ration.Price(now.Mono, payers)) && (p.OrdinaryToJury == nil || p.OrdinaryToJury(now, payers))
}

// endWaits leaves in front the longest that is not over.
func (p *Prover) endWaits(now role.Moment) {
	for room := max(1, now.Budget(params.TickReports)); len(p.waits) > 0 && room > 0; {
		first, met := p.waits[0], false
		w := first.watch
		if w.wait == first && p.watches[w.item] == w {
			if met = p.isMet(first.least); !met && p.list.Sure(first.least.CountedIn) {
				if w.wasLoud = w.wasLoud || !p.isOrdinary(now, first.payers); !w.wasLoud {
					return
				}
			}
		}
		if p.waits[0], p.waits = nil, p.waits[1:]; w.wait == first {
			w.wait = nil
		}
		// A higher count may be about as late, and the item's next review would come after the deadline.
		if met && now.Mono-first.since >= params.Overdue(p.seat.EpochLength())-params.Lag {
			if next, news := p.sketch(now, w); news {
				p.noteWait(now, w, next, p.pricedBy(next))
			}
			room -= p.seat.Sizes().Need
		}
	}
}

// Behind returns the longest wait for a listing or a count, if the peer's machine is full; or 0.
func (p *Prover) Behind(now role.Moment) time.Duration {
	if len(p.waits) == 0 || !now.Pressed && !p.seat.HoldsMailBack(now, 1) {
		return 0
	}
	return now.Mono - p.waits[0].since
}

// Swamped says whether many items are behind by some time; or any, on machines that cannot carry even the planned mail.
func (p *Prover) Swamped(now role.Moment, by time.Duration) bool {
	return p.Behind(now) >= by && (len(p.waits) > params.Overlap || now.Crowded && p.seat.HoldsMailBack(now, 1))
}
