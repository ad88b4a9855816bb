package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// The liars' true claims fill the machine, and so keep the pace under the planned mail.
func TestAFloodThatHoldsMailBackStopsNoRecount(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	const nodes, campaigns, holders = 24, 30, 12
	hs := newHardship(t, "siege", workload.Options{Nodes: nodes, Epochs: 4, Scheme: "claim"})
	hs.header.PerMachine, hs.header.Limits = nodes, trace.Limits{Cores: 2, Speed: 0.25}
	hs.lines = []trace.Line{{Attack: trace.Flood, Count: 1000, Shared: true, By: hs.header.Liars}}
	random := rand.New(rand.NewPCG(1, 1))
	for peer := range nodes {
		if !hs.lies(peer) {
			hs.relay(peer, 3, random)
		}
	}
	for i := range campaigns {
		hs.add(trace.Line{T: float64(i), Deliver: fmt.Sprintf("%032x", i), To: random.Perm(nodes)[:holders]})
	}
	_, summary := hs.recordCalm(t)
	needCases(t, "items that fell due", summary.Checked.Listed, campaigns)
}
