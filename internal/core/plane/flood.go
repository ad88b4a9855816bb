package plane

// This file bounds what a flood costs: each holder has an allowance, and all that is beyond those has one budget.
//
// Liars have only their own names, and are too few to be most holders. So the limits rise once most holders reach them.

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

type floods struct {
	budget flow.Bucket
	// owing says that some link is in debt, and until is a little after one last was.
	owing bool
	until time.Duration
	// drawn has when each holder was last found to draw on the budget.
	drawn map[roster.ID]time.Duration
	// loud has the holders who have no allowance while this flood lasts, each with the last epoch that gave cause.
	loud map[roster.ID]uint64
}

func newFloods() floods {
	return floods{drawn: map[roster.ID]time.Duration{}, loud: map[roster.ID]uint64{}}
}

// flooded says whether the budget has lately been used up.
func (p *Plane) flooded() bool { return p.now.Mono < p.floods.until }

// OthersFlood says whether it has, by a few holders of whom this peer is none.
func (p *Plane) OthersFlood() bool {
	return len(p.floods.loud) > 0 && !p.isLoud(p.seat.Self) && !p.manyDraw()
}

// manyDraw says whether more holders draw on the budget than may lie, by a tenth of the peers. That is no flood, but much mail, or an outage's.
func (p *Plane) manyDraw() bool {
	peers := p.seat.Rules.Roster.Len()
	return len(p.floods.drawn) > min(peers/2, rules.MayLie(peers)+max(1, peers/10))
}

func (p *Plane) isLoud(holder roster.ID) bool { return lo.HasKey(p.floods.loud, holder) }

// usage is what a holder has put on a shelf: in all, and for this peer's committee.
type usage struct{ all, kept int32 }

// passage names what a holder has sent another committee through this peer. Few holders do that.
type passage struct {
	holder    roster.ID
	committee int32
}

// part is a holder's of floodRows.
func (p *Plane) part() int {
	return max(leastAllowance, floodRows/max(1, rules.MayLie(p.seat.Rules.Roster.Len())))
}

// allowances returns what a holder may have put on a shelf by now: in all, and for each committee. Those are by committee,
// so that a carrier finds slow what the committee would, though liars aim all their reports at one.
// They grow through the epoch, or every flood would come in one wave at its start.
func (p *Plane) allowances(t *table) (all, each int) {
	v, length := p.seat.Rules, p.seat.EpochLength()
	elapsed := lo.Clamp(p.now.Wall.Sub(v.Genesis.StartOf(t.epoch))+length/4, length/4, length)
	all = int(allowanceFactor * p.seat.PlannedMail() * elapsed.Seconds())
	if p.takes(crowded) { // The liars' allowances then fill no more than an eighth of the disk in a window.
		_, keeps := p.spareRows()
		all = min(all, int(keeps*elapsed.Seconds())/max(1, rules.MayLie(v.Roster.Len())))
	}
	each = all*rules.Keepers/v.Layout.Committees() + verifiedPlaces
	if 2*t.busy <= v.Roster.Len() {
		each = min(each, p.part())
	}
	return max(leastAllowance, all), max(leastAllowance, each)
}

// allowed returns how many more such reports are within their holder's allowances. It is negative for one that is beyond them.
func (p *Plane) allowed(t *table, holder roster.ID, at places, marks Marks) int {
	if p.isLoud(holder) && p.recent(t.epoch) {
		return -1
	}
	all, each := p.allowances(t)
	used := t.used[holder]
	left := all - int(used.all)
	for mark, committee := range at.each {
		switch {
		case !marks.has(mark):
		case committee == p.committee:
			left = min(left, each-int(used.kept))
		default:
			left = min(left, each-int(t.carried[passage{holder, int32(committee)}]))
		}
	}
	return left
}

// use counts a new report against its holder's allowances. One that is slow without need leaves them for new mail.
func (p *Plane) use(t *table, holder roster.ID, r row) {
	if r.marks.has(Slow) && p.allowed(t, holder, r.places, r.marks) > 0 {
		return
	}
	used := t.used[holder]
	used.all++
	for mark, committee := range r.places.each {
		switch {
		case !r.marks.has(mark):
		case committee == p.committee:
			used.kept++
		default:
			t.carried[passage{holder, int32(committee)}]++
		}
	}
	t.used[holder] = used
	if r.marks.has(keeper) && int(used.kept) == p.part()/8 {
		t.busy++
	}
	if r.marks.has(Slow) && p.flooded() && p.recent(t.epoch) {
		p.weigh(t, holder, used)
	}
}

// weigh takes a holder's allowances away once it is half over them in a flood, and until it has kept within half of them for an epoch.
// Otherwise those who only flood would have four times the room of all who only relay.
func (p *Plane) weigh(t *table, holder roster.ID, used usage) {
	all, each := p.allowances(t)
	last, loud := p.floods.loud[holder]
	if halves := lo.Ternary(loud, 1, 3); 2*int(used.kept) > halves*each || 2*int(used.all) > halves*all {
		p.floods.loud[holder] = max(last, t.epoch)
	}
}

// relayRate is the most reports a second that there is room for from one relay. Once several need more than their allowances, that follows the plan.
func (p *Plane) relayRate() float64 {
	if len(p.floods.drawn) <= 1 {
		return params.MailPerSecond
	}
	return float64(min(params.MailPerSecond, largestRelay*p.seat.Sizes().PlannedMail))
}

// carriedRate is how many slow rows a second a peer carries.
func (p *Plane) carriedRate() float64 { return p.relayRate() * 3 / 2 }

// slowShare is this committee's part of slowRows.
func (p *Plane) slowShare() float64 { return slowRows / float64(p.seat.Rules.Layout.Committees()) }

// keptRate is the budget of a flood, in rows a second that this peer keeps. In no network is that more than one relay could need.
func (p *Plane) keptRate() float64 { return min(max(p.slowShare(), leastSlowRows), p.carriedRate()) }

// price is that of a row beyond its holder's allowance. If it adds nothing that this peer keeps, a lone large relay's mates must be able to pay for all of its mail.
func (p *Plane) price(l *link, lane Lane, holder roster.ID, marks Marks) float64 {
	price := lo.Ternary(marks.has(keeper), 1, p.keptRate()/p.carriedRate())
	if lane == FirstLane && !l.mate && holder != l.id { // Liars can give each carrier an allowance's worth. A holder knows its own.
		return min(price, dutyPrice)
	}
	return price
}

// setFloodBudget slows floods with the machine, and to what a tight disk can keep.
func (p *Plane) setFloodBudget() {
	f, now := &p.floods, p.now
	maps.DeleteFunc(f.drawn, func(_ roster.ID, at time.Duration) bool { return at+floodMemory < now.Mono })
	maps.DeleteFunc(f.loud, func(_ roster.ID, epoch uint64) bool { return epoch+1 < now.Epoch || !p.flooded() })
	tempo, seats := max(1, now.Tempo), float64(p.seat.Seats())
	rate, seals := p.keptRate()/max(tempo, now.Slowdown), min(2*p.slowShare()/seats, p.relayRate()/2)/tempo
	switch {
	case p.manyDraw():
		rate, seals = max(p.carriedRate(), p.slowShare())/tempo, math.Inf(1)
	case now.Pressed && !now.Crowded && (p.flooded() || len(f.drawn) > 1):
		// It fills the line or the disk, to which a slower tempo gives no relief. A thin line may bring too little to use up the budget.
		rate /= tempo
		seals = rate / seats
	case !p.flooded():
		seals = math.Inf(1)
	}
	if _, keeps := p.spareRows(); p.takes(tight) {
		rate = min(rate, keeps)
	}
	f.budget.Resize(now.Mono, rate, max(1, rate))
	p.setRation(seals)
}

// charge is pay for a row that its holder has made dear. Only a verified one shows that this holder draws, or a few forgeries could lift the limits.
func (p *Plane) charge(l *link, lane Lane, r evidence.Report, price float64) {
	p.pay(l, lane, price)
	if last, drew := p.floods.drawn[r.Holder]; drew && p.now.Mono < last+floodMemory/2 {
		return
	}
	if p.verify(r)[0] {
		p.floods.drawn[r.Holder] = p.now.Mono
	}
}

// pay has the budget pay for a row, or else the lane that brought it owe that.
func (p *Plane) pay(l *link, lane Lane, price float64) {
	f := &p.floods
	if !f.owing && f.budget.Tokens(p.now.Mono) >= price {
		f.budget.Spend(p.now.Mono, price)
		return
	}
	l.owed[lane] += price
	f.owing = true
}

// repay gives each link that is in debt an equal share of the budget. What one does not need is shared in the next tick.
func (p *Plane) repay() {
	f := &p.floods
	inDebt := func(l *link) bool { return l.owed != [Lanes]float64{} }
	share := max(0, f.budget.Tokens(p.now.Mono)) / float64(max(1, lo.CountBy(p.active, inDebt)))
	for _, l := range p.active {
		left := share
		for lane, owed := range l.owed {
			paid := min(left, owed)
			l.owed[lane], left = owed-paid, left-paid
		}
		f.budget.Spend(p.now.Mono, share-left)
	}
	if f.owing = slices.ContainsFunc(p.active, inDebt); f.owing {
		f.until = p.now.Mono + floodMemory
	}
}
