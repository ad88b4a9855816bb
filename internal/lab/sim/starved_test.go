package sim

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// The promise check's scene `starved_flood`. A third flood with shared claims, which are listed.
// Two peers have a fortieth of a core, and one of them is cut off for 8 s. The scene's have a thirtieth, but the simulator leaves out some of a real node's work.
func TestSlowPeersStayCurrentWhileAFloodIsListed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	starveInAFlood(t, 1.0/40)
}

// A real node with a thirtieth of a core is as slow, if the machine is full besides.
func TestSlowerPeersCatchUpWhileAFloodIsListed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	if knownbug.Open(t, "P22", onlyLate+`.*was cut off until .* it had been stale or silent ever since`, casesCounted) {
		return
	}
	starveInAFlood(t, 1.0/100)
}

func starveInAFlood(t *testing.T, speed float64) {
	hs := newHardship(t, "steady", workload.Options{Nodes: 24, Epochs: 4, Rate: 14, Liars: new(1.0 / 3), Scheme: "claim"})
	var all []int
	for p := range hs.header.Nodes {
		all = append(all, p)
	}
	slow := slices.DeleteFunc(slices.Clone(all), hs.lies)[:2]
	hs.add(
		trace.Line{Attack: trace.Flood, Count: 1000, Shared: true, By: hs.header.Liars},
		trace.Line{Fault: trace.Limit, Peers: slow, Limits: trace.Limits{Cores: 1, Speed: speed}},
		trace.Line{T: 10, Fault: trace.Partition, Sides: [][]int{slow[:1], slices.Delete(all, slow[0], slow[0]+1)}},
		trace.Line{T: 18, Fault: trace.Heal},
	)
	needCases(t, "heals", hs.runCalm(t).Heals, 1)
}

// Seed 730645 of the soak. The honest peers have slow cores and claims have draws, so a flood overloads them all, and the jury with them.
func TestTheSeedWithAFloodOfDrawnClaimsOnSlowCores(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	if knownbug.Open(t, "P22", onlyLate, casesCounted) {
		return
	}
	h, err := RunSeed(t.Context(), 730645)
	needNoViolation(t, h, err)
}
