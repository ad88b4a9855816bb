package plane

// This file shares out the disk.

import (
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// What a peer does once its shelves take so many eighths of their budget.
const (
	tight   = 4 // floods are slowed to what the disk can keep for a window, and older shelves go
	crowded = 6 // they wait, and allowances shrink to what the disk can keep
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

// hasRoomFor says whether it takes more of a lane. One that is in debt waits, and so gives no credit.
func (p *Plane) hasRoomFor(l *link, lane Lane) bool {
	if lane == SlowLane {
		return p.hasRoom() && l.owed[lane] == 0 && !p.takes(crowded)
	}
	return p.hasRoom() && l.owed[lane] <= mostOwed && (l.owed[lane] <= PageRows || !p.takes(crowded))
}

// spareRows returns how many reports fill an eighth of the budget, and how many a second do so in a window.
func (p *Plane) spareRows() (rows, perSecond float64) {
	rows = float64(p.Budget / 8 / rowBytes)
	return rows, rows / (float64(p.seat.Rules.Reach()+rules.Retain+1) * p.seat.EpochLength().Seconds())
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
