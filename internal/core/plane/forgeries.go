package plane

// This file keeps forgeries off the shelves, though most reports are not verified.

import (
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// suspicion is what is held against a peer. It outlasts links and versions, so that a forger gains nothing from a new one.
type suspicion struct {
	// left is for how many more reports it is verified. Each relapse doubles that.
	left, last int
	// trust is how many reports it has brought since then.
	trust int
	// unchecked has those that it has brought since the last that was verified.
	unchecked    []dated
	shunnedUntil time.Duration
}

type dated struct {
	epoch uint64
	name  Name
}

func (p *Plane) suspicionOf(id roster.ID) *suspicion {
	if p.suspicions[id] == nil {
		p.suspicions[id] = &suspicion{}
	}
	return p.suspicions[id]
}

// odds returns of how many of a link's new reports one is verified. A forger must first bring true ones.
func (s *suspicion) odds() int { return min(longestSpotOdds, 1+s.trust/4) }

// credit returns a lane's. That of a link which has been shunned comes back slowly, since it has much to bring, and most of that is false.
func (s *suspicion) credit(now time.Duration) int {
	if s.shunnedUntil == 0 {
		return Credit
	}
	return min(Credit, PageRows+int(Credit*(now-s.shunnedUntil)/probation))
}

// wants returns how many reports it may be asked for at a time. After a forgery it must first bring a few true ones.
func (s *suspicion) wants() int {
	if s.left == 0 {
		return math.MaxInt
	}
	return params.AlwaysSpotted + s.last - s.left
}

func (s *suspicion) raise() {
	if s.left == 0 {
		s.last = min(max(firstSuspicion, 2*s.last), mostSuspicion)
	}
	s.left, s.trust = s.last, 0
}

// spotCheck verifies some of a link's new reports, and returns false for a forgery. It then looks back at those that it has let pass.
// Most have yet to leave, and would have the honest peers that carry them suspected.
func (p *Plane) spotCheck(l *link, t *table, r Row, surely bool) bool {
	s := l.suspicion
	s.trust++
	if !surely && p.Random.IntN(s.odds()) != 0 {
		s.unchecked = append(s.unchecked, dated{t.epoch, r.Name})
		return true
	}
	isTrue := p.verify(r.Report)[0]
	if !isTrue {
		s.raise()
		p.lookBack(s.unchecked)
	}
	s.unchecked = s.unchecked[:0]
	return isTrue
}

func (p *Plane) lookBack(unchecked []dated) {
	for _, d := range unchecked {
		if t := p.table(d.epoch); t != nil && p.open(t) {
			p.withdrawForgeries(t, []Row{{Name: d.name, Report: p.named(t, d.name)}})
		}
	}
}

// withdrawForgeries leaves only the names of those rows whose reports are false, and says whether there were any.
// Those that an open table has are served no further.
func (p *Plane) withdrawForgeries(t *table, rows []Row) (found bool) {
	var reports []evidence.Report
	var of []*Row
	for i := range rows {
		if rows[i].HasBody() {
			reports, of = append(reports, rows[i].Report), append(of, &rows[i])
		}
	}
	for i, isTrue := range p.verify(reports...) {
		if isTrue {
			continue
		}
		of[i].Report, found = evidence.Report{}, true
		if r := t.find(of[i].Name); r != nil {
			r.marks &^= toAny | Shared | keeper
		}
	}
	return found
}

// hasForgery tries one row first, since a verification of many that fails costs three times as much.
func (p *Plane) hasForgery(t *table, rows []Row) bool {
	return len(rows) >= params.AlwaysSpotted && p.withdrawForgeries(t, rows[:1]) || p.withdrawForgeries(t, rows)
}
