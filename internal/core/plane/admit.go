package plane

// This file decides what becomes of a row that a link has brought, and what a flood or a forgery costs that link.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// takeRow says whether a row has been dealt with. A link that is suspected must be asked for each report, so that it has to verify that.
func (p *Plane) takeRow(l *link, lane Lane, t *table, r *Row) bool {
	p.work -= params.NameWork
	if known := t.find(r.Name); known != nil {
		if r.HasBody() && p.allowed(t, r.Report.Holder, known.places, r.Marks) < 0 { // It has used the line, though another link was first.
			p.charge(l, lane, r.Report, p.price(l, lane, r.Report.Holder, 0))
		}
		return p.takeKnown(l, lane, t, known, r.Marks)
	}
	if !r.HasBody() || l.suspicion.left > 0 {
		return l.follower.withdrawn[r.Name]
	}
	return p.takeNew(l, lane, t, *r)
}

// believe returns those of a row's marks that its link could honestly have given, as they are at this end.
func (p *Plane) believe(l *link, marks Marks, at places) Marks {
	if l.mate {
		if !marks.has(Own) {
			marks &= Shared
		}
		return p.settle(marks&(ToKeepers|Shared), at)
	}
	return p.settle(marks&at.where(func(committee int) bool {
		return committee == p.committee || l.onPath() && p.nearer(p.committee, l.committee, committee)
	}), at)
}

// fillsGap says whether a row may be a saved report that this peer will vouch for. Those it must pass on with its own Levels.
func (p *Plane) fillsGap(l *link, lane Lane, epoch uint64, marks Marks) bool {
	fromKeeper := lane == KeptLane || lane == FirstLane && l.mate
	return fromKeeper && marks.has(keeper) && epoch >= p.floor() && epoch < max(p.era().whole(), p.era().Doubt)
}

func (p *Plane) takeKnown(l *link, lane Lane, t *table, known *row, marks Marks) bool {
	if marks.has(Shared) && l.mate && (lane != SlowLane || known.marks.has(Slow)) {
		known.told |= 1 << l.seat
	}
	// A twin shares what the second lane names, since a version may have to inherit that.
	shares := lane == KeptLane && marks.has(ToTwin) && known.places.of(p.committee) == ToTwin
	if known.marks.covers(marks) && (!shares || known.marks.has(Shared)) { // So it is with nearly all that mates name.
		return true
	}
	if marks.has(Own) && marks&ToKeepers&^known.marks != 0 { // Only its holder can send a report further.
		if report, intact := p.report(t, known); !intact || p.seat.Rules.RelayOf(report.Holder) != l.id {
			marks &^= Own
		}
	}
	marks = p.believe(l, marks, known.places)
	if shares {
		marks |= Shared
	}
	if !p.fillsGap(l, lane, t.epoch, marks) {
		marks |= Slow
	}
	return p.mark(t, known, marks)
}

// takeNew logs a report that the shelf lacks, unless it is false. It returns false if the disk takes no more.
func (p *Plane) takeNew(l *link, lane Lane, t *table, r Row) bool {
	v := p.seat.Rules
	if v.EpochOf(r.Report) != t.epoch || !p.mayBeTrue(r.Report) {
		return true
	}
	if v.RelayOf(r.Report.Holder) != l.id {
		r.Marks &^= Own
	}
	at := placesUnder(v, r.Report.Item)
	marks := p.believe(l, r.Marks, at)
	if !marks.has(toAny) {
		return p.takeBack(t, r, at)
	}
	// The end of an allowance takes only verified reports, so that others' forgeries cannot use it all up.
	left := p.allowed(t, r.Report.Holder, at, marks)
	if !p.spotCheck(l, t, r, left > 0 && left <= verifiedPlaces && !r.Marks.has(Own)) {
		return true
	}
	marks |= p.lateness(t)
	if at.of(p.committee) == ToTwin && !marks.has(Shared) && (lane == KeptLane || p.twinShares(r.Report, at)) {
		marks |= Shared
	}
	fills := p.fillsGap(l, lane, t.epoch, marks)
	slowed := lane == SlowLane && (!l.mate || r.Marks.has(Own)) // Whoever could have dropped it may as well slow it.
	if (left <= 0 || slowed) && !fills {
		marks |= Slow
	}
	switch {
	case fills && left > 0:
	case fills, left > 0 && marks.has(Late):
		p.charge(l, lane, r.Report, dutyPrice)
	case left <= 0:
		p.charge(l, lane, r.Report, p.price(l, lane, r.Report.Holder, marks))
	case slowed:
		p.pay(l, lane, p.price(l, lane, r.Report.Holder, marks))
	}
	return p.add(t, r.Name, r.Report, at, marks)
}

// twinShares is for a report on its first way. Most items have only one, which lists nothing, and which its carriers keep too.
// Whoever has that one then also gets all the later ones. A report that the home itself has carried has no such slack.
func (p *Plane) twinShares(r evidence.Report, at places) bool {
	if place, seated := p.seat.Rules.Layout.Place(r.Holder); !seated || at.of(place.Committee) == ToHome {
		return true
	}
	p.found = p.Shelves.Latest(r.Item, 1, p.found[:0])
	return len(p.found) > 0
}

// shun stops following a liar. That is not for good, since an honest machine can flip a bit.
// Liars who are caught together would come back together, each with its backlog, so the time varies.
func (p *Plane) shun(l *link) {
	l.suspicion.raise()
	l.follower, l.suspicion.shunnedUntil = nil, p.now.Mono+params.Ban+time.Duration(p.Random.Int64N(int64(params.Ban)))
}
