package sim

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// The brief's relays get 50,000 messages an hour, which have 39 keys a second, and liars flood with claims.
// Two planned listings a second among 18 peers are a third fewer for each than the default is among 1,000.
func TestTheDefaultSizesCarryThreeKeysAMessage(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	hs := newHardship(t, "siege", workload.Options{Nodes: 18, Epochs: 5, Rate: 39, Scheme: "claim", Sizes: map[string]int{"planned_listings": 2}})
	hs.lines = slices.DeleteFunc(hs.lines, func(l trace.Line) bool { return l.Attack == trace.Flood })
	hs.add(trace.Line{Attack: trace.Flood, Count: 400, Shared: true, By: hs.header.Liars}) // The brief's 10,000 in five minutes.
	_, summary := hs.run(t)
	needCases(t, "items that fell due", summary.Checked.Listed, 200)
	needCases(t, "of them with holders who are loud by the plan", summary.Loud.Items, 100)
	if summary.SavedShare < 0.99 {
		t.Errorf("only %v of reports were saved", summary.SavedShare)
	}
}
