package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Liars make 1,250 true items a second, and fast peers list about 500. Two peers have lines of 2 Mbit/s, of which those entries take a tenth.
func TestThinLinesStayCurrentWhileFastPeersListAFlood(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	hs := newHardship(t, "junk", workload.Options{Nodes: 15, Epochs: 2, Rate: 1, Junk: 1000})
	honest := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, 6}, hs.lies)
	hs.add(trace.Line{Fault: trace.Limit, Peers: honest[:2], Limits: trace.Limits{MbitPerS: 2}})
	campaigns := hs.campaigns(rand.New(rand.NewPCG(1, 1)))
	_, summary := hs.run(t)
	needCases(t, "items that fell due", summary.Checked.Listed, campaigns)
}

// One committee carries the planned mail on lines of 2 Mbit/s, and is split in two for 10 s. Two epochs after the heal all must be well again.
func TestThinLinesRecoverFromASplit(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute")
	}
	t.Parallel()
	const peers, holders, plannedMail = 26, 5, 14
	hs := newHardship(t, "steady", workload.Options{Nodes: peers, Epochs: 4, Sizes: map[string]int{"committee_size": peers}})
	hs.header.Limits, hs.lines = trace.Limits{MbitPerS: 2}, nil
	random, gap := rand.New(rand.NewPCG(1, 1)), float64(holders)/(peers*plannedMail)
	for i := range int(hs.header.Length().Seconds() / gap) {
		hs.add(trace.Line{T: float64(i) * gap, Deliver: fmt.Sprintf("%040x", i), To: random.Perm(peers)[:holders]})
	}
	all := random.Perm(peers)
	hs.header.Overload = &trace.Overload{From: 5, To: 15}
	hs.add(trace.Line{T: 5, Fault: trace.Partition, Sides: [][]int{all[:peers/2], all[peers/2:]}}, trace.Line{T: 15, Fault: trace.Heal})
	needCases(t, "items that fell due", hs.runCalm(t).Checked.Listed, 100)
}
