package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// This is TestProbesAreMadeAgainAfterAnOutage of 3af02e5, with its limits. It was retired when there were no probes, and
// not brought back with them. Nothing answers a probe that is lost. The holder stays in touch, and knows of the outage only because updates stop.
func TestProbesAreMadeAgainAfterAnOutage(t *testing.T) {
	for name, tc := range map[string]struct {
		renews bool
		limit  time.Duration
	}{
		"as it was":                       {false, 14 * time.Second},
		"the liars sign again when asked": {true, 3 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			n, liar, holder := swallowed(t)
			liars := slices.Sorted(slices.Values(n.Layout.Members(0)))[:n.Layout.Majority(0)]
			honest := slices.DeleteFunc(n.mates(liar), func(id roster.ID) bool { return slices.Contains(liars, id) })
			r := n.deliver(n.item(evidence.Stamp, 0), holder)
			outage, asked := true, false
			n.tap = func(from, to roster.ID, m wire.Message) bool {
				asked = asked || tc.renews && m.Kind == wire.Retries && to == liar
				lost := isReports(m) || m.Kind == wire.Probe || to == holder && m.Kind == wire.Update
				kept := isReports(m) && (to == liar || slices.Contains(liars, to))
				return !(lost && outage) && !kept
			}
			n.run(step)
			n.receipt(liar, len(liars), r)
			n.run(18 * time.Second)
			if n.status(holder).Counters["reports_saved"] != 1 || !n.stale(holder) {
				t.Fatal("the holder should have a receipt, and know of the outage")
			}
			outage = false
			n.await("the saved report to reach an honest member", tc.limit, func() bool {
				if asked {
					asked = false
					n.receipt(liar, len(liars), r)
				}
				return slices.ContainsFunc(honest, func(id roster.ID) bool { return n.status(id).TalliedReports > 0 })
			})
		})
	}
}
