package plane

// This file shares out the disk, and the fixed budget that floods have.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// What a peer does once its shelves take so many eighths of their budget.
const (
	tight   = 4 // floods are slowed to what the disk can keep for a window, and older shelves go
	crowded = 6 // they wait
	full    = 7 // the peer takes no mail of its own
	spent   = 8 // it takes nothing
)

// rowBytes is about what a report takes on a shelf.
const rowBytes = 160

func (p *Plane) takes(eighths int64) bool { return p.Shelves.Bytes() >= p.Budget/8*eighths }

// Full says that the peer has no room for more mail. What it has taken must also fit at its committees.
func (p *Plane) Full() bool { return p.takes(full) || int64(p.unsaved())*rowBytes >= p.Budget/4 }

// hasRoom says whether the disk takes more reports that are within their allowances.
func (p *Plane) hasRoom() bool { return !p.takes(spent) && !p.Disk.Behind() }

// hasRoomFor says whether it takes more of a lane.
func (p *Plane) hasRoomFor(l *link, lane Lane) bool {
	floods := lane == SlowLane || l.owed[lane] > PageRows
	return p.hasRoom() && !(floods && p.takes(crowded))
}

// spareRows returns how many reports fill an eighth of the budget, and how many a second do so in a window.
func (p *Plane) spareRows() (rows, perSecond float64) {
	rows = float64(p.Budget / 8 / rowBytes)
	return rows, rows / (float64(p.seat.Rules.Reach()+rules.Retain+1) * p.seat.EpochLength().Seconds())
}

// setFloodBudget slows floods with the tempo, and to what a tight disk can keep.
func (p *Plane) setFloodBudget() {
	rate := max(leastSlowRows, slowRows/float64(p.seat.Rules.Layout.Committees())) / max(1, p.now.Tempo)
	if _, keeps := p.spareRows(); p.takes(tight) {
		rate = min(rate, keeps)
	}
	p.slowBudget.Resize(p.now.Mono, rate, max(rate, repayStep))
}

const repayStep = 4

// repay gives links back the credit that floods have taken, in equal shares of the budget.
func (p *Plane) repay() {
	for paid := true; paid; {
		paid = false
		for l := range p.inTurn {
			lane := slices.IndexFunc(l.owed[:], func(owed int) bool { return owed > 0 })
			if lane < 0 || p.slowBudget.Tokens(p.now.Mono) <= 0 {
				continue
			}
			some := min(repayStep, l.owed[lane])
			l.owed[lane] -= some
			p.slowBudget.Spend(p.now.Mono, float64(some))
			paid = true
		}
	}
}

// spendShare says whether the peer may sign for a further slow report of a holder. On a tight disk each holder has one share of an eighth of the budget.
func (p *Plane) spendShare(holder roster.ID) bool {
	if !p.takes(tight) {
		return true
	}
	if p.shares[holder] == nil {
		rows, perSecond := p.spareRows()
		holders := float64(p.seat.Rules.Roster.Len())
		share := flow.NewBucket(perSecond/holders, max(leastAllowance, rows/holders))
		p.shares[holder] = &share
	}
	return p.shares[holder].Take(p.now.Mono)
}
