package sim

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Slow peers can carry the planned mail, but not a flood besides. Only honest holders keep the pace, so it must not be they who give way.
func TestAFloodDoesNotSlowThePaceBelowTheHonestMail(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	hs := newHardship(t, "steady", workload.Options{Nodes: 15, Epochs: 3, Rate: 14, Liars: new(1.0 / 3), Scheme: "claim"})
	honest := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}, hs.lies)
	hs.add(
		trace.Line{Fault: trace.Limit, Peers: honest, Limits: trace.Limits{Speed: 0.03}},
		trace.Line{Attack: trace.Flood, Count: 10_000, Shared: true, By: hs.header.Liars},
		trace.Line{Attack: trace.Throttle, By: hs.header.Liars},
	)
	needCases(t, "items that fell due", hs.runCalm(t).Checked.Listed, 50)
}
