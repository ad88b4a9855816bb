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
