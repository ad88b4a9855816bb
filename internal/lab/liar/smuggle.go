//go:build !streams

package liar

import (
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// smuggleOneIn leaves a lane enough true reports to be trusted, and has it last: each forgery risks a spot check.
const smuggleOneIn = 4

// smuggle swaps reports that the liar carries to an honest member for forgeries, which take their places there.
// It spares none of a campaign, whose item it has carried before. It says whether it has sent the message itself.
func (l *Liar) smuggle(p *plot, m wire.Message, reports []evidence.Report) bool {
	if !l.Does(trace.Smuggle) || !m.Routed || !l.deceives(m.To) || !l.deceives(l.nextHop(p, m)) {
		return false
	}
	if p.carried == nil {
		p.carried = map[evidence.Item]bool{}
	}
	swapped := false
	for i, r := range reports {
		if p.carried[r.Item] || l.oneIn(smuggleOneIn) {
			reports[i].Evidence, swapped = slices.Clone(r.Evidence), true
			reports[i].Evidence[evidence.Bytes-2]++ // Its date and ticket stay true.
		}
		if len(p.carried) < maxNoted {
			p.carried[r.Item] = true
		}
	}
	if swapped {
		m.Body = evidence.PackAll(reports)
		l.forge(m, l.nextHop(p, m))
	}
	return swapped
}
