package plane

// A member signs its claims anew under a new key. If it has lost its disk, other committees have most of those.
// So in the hand-overs of the next twelve epochs it visits every former member, and each also serves it the rows in its name.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// hasNewKey says whether a member's key was replaced so lately that the old one can still prove something.
func (p *Plane) hasNewKey(id roster.ID) bool {
	_, until := p.seat.Rules.ReplacedKey(id)
	return until > 0 && p.now.Epoch < until+releaseEpochs
}

// Reclaims says whether the peer is getting its claims back.
func (p *Plane) Reclaims() bool { return p.statement.Lost > p.floor() && p.hasNewKey(p.seat.Self) }

// goesBack says whether a row that a link is not otherwise owed is a claim of its follower's.
func (p *Plane) goesBack(l *link, t *table, r *row) bool {
	if !l.rekeyed || !r.marks.has(earlier) || !r.marks.has(keeper) {
		return false
	}
	p.work -= rowWork
	report, intact := p.report(t, r)
	return intact && report.Item.Scheme() == evidence.Claim && p.seat.Rules.RelayOf(report.Holder) == l.id
}

// takeBack logs such a claim with no marks, so that it goes no further. It returns false if the disk takes no more.
func (p *Plane) takeBack(t *table, r Row, at places) bool {
	if !p.isReclaimed(r.Report) || p.hasForgery(t, []Row{r}) {
		return true
	}
	return p.add(t, r.Name, r.Report, at, 0)
}

func (p *Plane) isReclaimed(r evidence.Report) bool {
	return r.Item.Scheme() == evidence.Claim && p.statement.Lost > 0 && p.seat.Rules.RelayOf(r.Holder) == p.seat.Self && p.Reclaims()
}

func (p *Plane) noteReclaimed(t *table, r evidence.Report, marks Marks) {
	if !marks.has(Own) && p.isReclaimed(r) && !slices.Contains(p.out.Reclaimed, t.epoch) {
		p.out.Reclaimed = append(p.out.Reclaimed, t.epoch)
	}
}
