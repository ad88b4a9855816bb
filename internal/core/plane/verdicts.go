package plane

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// verdicts remembers which reports have lately been verified, under the version in force.
type verdicts struct{ newer, older map[[32]byte]bool }

func (v *verdicts) recall(digest [32]byte) (isTrue, known bool) {
	if isTrue, known = v.newer[digest]; !known {
		isTrue, known = v.older[digest]
	}
	return isTrue, known
}

func (v *verdicts) note(digest [32]byte, isTrue bool) {
	if v.newer == nil || len(v.newer) >= maxVerdicts {
		v.newer, v.older = map[[32]byte]bool{}, v.newer
	}
	v.newer[digest] = isTrue
}

// Knows says whether a report has lately been found true.
func (p *Plane) Knows(r evidence.Report) bool {
	isTrue, _ := p.verdicts.recall(r.Digest())
	return isTrue
}

// Truths says of each report whether it is true, and returns the work of finding out.
func (p *Plane) Truths(reports []evidence.Report) (truths []bool, work params.Work) {
	truths = make([]bool, len(reports))
	var unknown []evidence.Report
	var indexes []int
	for i, r := range reports {
		var known bool
		if truths[i], known = p.verdicts.recall(r.Digest()); !known {
			unknown, indexes = append(unknown, r), append(indexes, i)
			work += params.Verifying(r.Drawn())
		}
	}
	for from := 0; from < len(unknown); from += params.VerifyTogether {
		some := unknown[from:min(from+params.VerifyTogether, len(unknown))]
		verdicts := p.seat.Rules.Truths(some)
		for i, isTrue := range verdicts {
			truths[indexes[from+i]] = isTrue
			p.verdicts.note(some[i].Digest(), isTrue)
		}
		if slices.Contains(verdicts, false) { // Each was then verified again, alone.
			work += 2 * params.Work(len(some)) * params.Verifying(some[0].Drawn())
		}
	}
	return truths, work + params.Work(len(reports))*rowWork/4
}

// verify is Truths within a tick.
func (p *Plane) verify(reports ...evidence.Report) []bool {
	truths, work := p.Truths(reports)
	p.work -= work
	return truths
}

// suspicion is for how many more reports a link is verified. Each relapse doubles it, so a forger gains about 64 forgeries for each doubling.
type suspicion struct {
	left, last int
	// trust is how many reports it has brought since its last forgery.
	trust int
}

// odds returns of how many of a link's new reports one is verified. A forger must first bring true ones.
func (s *suspicion) odds() int { return min(params.SpotOdds, 1+s.trust/4) }

func (s *suspicion) raise() {
	if s.left == 0 {
		s.last = min(max(firstSuspicion, 2*s.last), mostSuspicion)
	}
	s.left, s.trust = s.last, 0
}

// withdrawForgeries leaves only the names of those rows whose reports are false. It says whether there were any.
func (p *Plane) withdrawForgeries(rows []Row) (found bool) {
	var reports []evidence.Report
	var of []*Row
	for i := range rows {
		if rows[i].HasBody() {
			reports, of = append(reports, rows[i].Report), append(of, &rows[i])
		}
	}
	for i, isTrue := range p.verify(reports...) {
		if !isTrue {
			of[i].Report, found = evidence.Report{}, true
		}
	}
	return found
}
