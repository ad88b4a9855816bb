package plane

// A member signs its claims anew under a new key. If it has lost its disk, other committees have most of those.
// So in that version's hand-over it visits every former member, and each also serves it the rows in its name.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// hasNewKey says whether the version in force has replaced a member's key.
func (p *Plane) hasNewKey(id roster.ID) bool {
	v := p.seat.Rules
	if v.Previous == nil {
		return false
	}
	had, was := v.Previous.Key(id)
	has, is := v.Roster.Key(id)
	return was && is && has != had
}

// Reclaims says whether the peer is getting its claims back. That ends with the old key's right to prove anything.
func (p *Plane) Reclaims() bool {
	return p.now.Epoch < p.seat.Rules.Roster.FromEpoch+releaseEpochs && p.statement.Lost > p.floor() && p.hasNewKey(p.seat.Self)
}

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
	return p.Reclaims() && r.Item.Scheme() == evidence.Claim && p.seat.Rules.RelayOf(r.Holder) == p.seat.Self
}

func (p *Plane) noteReclaimed(t *table, r evidence.Report, marks Marks) {
	if !marks.has(Own) && p.isReclaimed(r) && !slices.Contains(p.out.Reclaimed, t.epoch) {
		p.out.Reclaimed = append(p.out.Reclaimed, t.epoch)
	}
}
