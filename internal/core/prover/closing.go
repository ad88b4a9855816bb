package prover

// A member forgets an epoch's reports soon after it has closed. So the prover then looks once more at each
// item that it has watched. If the list has not had what those reports prove, their proof becomes a debt.

import (
	"maps"
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// closer has the items that await that look.
type closer struct {
	awaited map[role.Growth]struct{}
	byEpoch map[uint64]*flow.FIFO[evidence.Item]
	// stragglers grew after their epochs had closed. Liars can make any number of those, so no epoch is kept for them.
	stragglers flow.FIFO[role.Growth]
	// begun is set by the first tick, before which it is told of all that the log has.
	begun bool
	// startedIn is the epoch of the peer's start, and now the time of the last tick.
	startedIn uint64
	now       role.Moment
}

func newCloser() closer {
	return closer{awaited: map[role.Growth]struct{}{}, byEpoch: map[uint64]*flow.FIFO[evidence.Item]{}}
}

func (c *closer) awaitClose(now role.Moment, g role.Growth) {
	if _, waits := c.awaited[g]; waits {
		return
	}
	if c.awaited[g] = struct{}{}; c.begun && !now.Open(g.Epoch) {
		c.stragglers.Push(g)
		return
	}
	if c.byEpoch[g.Epoch] == nil {
		c.byEpoch[g.Epoch] = &flow.FIFO[evidence.Item]{}
	}
	c.byEpoch[g.Epoch].Push(g.Item)
}

// FirstNeeded returns the first epoch whose reports the member must keep for the prover's sake.
func (c *closer) FirstNeeded() uint64 {
	if !c.begun {
		return 0
	}
	first := uint64(math.MaxUint64)
	for epoch := range c.byEpoch {
		first = min(first, rules.Before(epoch, rules.Hold-1))
	}
	return first
}

func (p *Prover) closeEpochs(now role.Moment) {
	p.begun, p.now, p.startedIn = true, now, p.seat.Rules.Genesis.EpochAt(now.Wall.Add(-now.Mono))
	room := max(1, now.Budget(params.TickReports))
	for _, epoch := range slices.Sorted(maps.Keys(p.byEpoch)) {
		items := p.byEpoch[epoch]
		for !now.Open(epoch) && room > 0 && items.Len() > 0 {
			room -= p.close(role.Growth{Item: items.Pop(), Epoch: epoch})
		}
		if items.Len() == 0 {
			delete(p.byEpoch, epoch)
		}
	}
	for room > 0 && p.stragglers.Len() > 0 {
		room -= p.close(p.stragglers.Pop())
	}
}

// close makes a debt of what an item's reports prove for an epoch, unless the list has had that. It returns its work, in reports.
func (p *Prover) close(g role.Growth) (work int) {
	const verifying = 4
	delete(p.awaited, g)
	owed, looked := p.owing(g)
	if owed.holders == nil || !p.debts.admits(owed) {
		return 1 + looked
	}
	p.tally.Weed(g.Item, g.Epoch)
	if owed, _ = p.owing(g); owed.holders != nil && p.debts.admits(owed) {
		proof := rules.Proof{Item: g.Item, CountedIn: g.Epoch, Reports: p.tally.Reports(g.Item, owed.holders)}
		p.debts.add(proof, owed.entry.Count, p.seat.Rules)
	}
	return verifying * looked
}

// owing returns the highest proof of an item for an epoch, if that would add to the list, and how many holders it looked at.
func (p *Prover) owing(g role.Growth) (owed plan, looked int) {
	holders, sources := p.worthProving(p.tally, g.Item, g.Epoch)
	if need, _ := p.seat.Rules.Least(g.Epoch); len(holders) >= need {
		if highest, adds := p.planHighest(g.Item, g.Epoch, holders, sources, true); adds || p.restsOnHeld(g, highest.entry.Count) {
			owed = highest
		}
	}
	return owed, len(holders)
}

// collect watches the debts that it does not watch yet.
func (p *Prover) collect(now role.Moment) {
	for room := now.Budget(params.TickReports); p.Collects && room > 0; room-- {
		item, found := p.debts.next(p)
		if !found {
			return
		}
		if w := p.watch(now, item); w.tries == 0 {
			p.set(now, w, now.Mono)
		}
	}
}

// debtOf returns the item's, if this prover collects it, or nil.
func (p *Prover) debtOf(item evidence.Item) *debt {
	if !p.Collects {
		return nil
	}
	return p.debts.byItem[item]
}

func (p *Prover) source(item evidence.Item, countedIn uint64) Source {
	if d := p.debtOf(item); d != nil && d.countedIn == countedIn && d.trueUnder == p.seat.Rules {
		return d
	}
	return p.tally
}

// planDebt returns the next proof of an item's debt. It ends one that has no more to give.
func (p *Prover) planDebt(now role.Moment, item evidence.Item) (next plan, news bool) {
	d := p.debtOf(item)
	if d == nil {
		return plan{}, false
	}
	if p.Unsound && d.countedIn < p.startedIn && now.Epoch <= d.countedIn+rules.Retain { // Peers that are not back yet may still show it.
		p.set(now, p.watch(now, item), now.Mono+params.Idle)
		return plan{}, false
	}
	if d.passedOver <= params.DoubtfulTries && now.Epoch < d.countedIn+rules.MaxLate {
		d.sift(p.seat.Rules, now.Epoch+1) // It may be handed to the next jury.
		next, news = p.planFor(item, d.countedIn, true)
	}
	switch next.debt = d; {
	case news:
	case p.restsOnHeld(role.Growth{Item: item, Epoch: d.countedIn}, d.count):
		p.set(now, p.watch(now, item), now.Mono+p.seat.EpochLength())
	default:
		p.debts.remove(d)
	}
	return next, news
}

// restsOnHeld says whether the list has some of a count only in an entry that may lapse before it is shown.
func (p *Prover) restsOnHeld(g role.Growth, count int) bool {
	return p.list.Shown(g.Item, g.Epoch) < min(count, p.list.Covered(g.Item, g.Epoch))
}

// doubts says whether a plan is of a debt that may have been listed while the peer was away.
func (p *Prover) doubts(next plan) bool {
	return next.debt != nil && p.list.Doubts(next.debt.item, next.debt.countedIn)
}
