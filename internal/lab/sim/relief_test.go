package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// playOverload is the run of TestOverloadedMachinesGoOnListing. Its machines can list about 240 campaigns a second.
func playOverload(t *testing.T, perSecond, seconds, epochs int) check.Summary {
	const from = 2
	hs := newHardship(t, "steady", workload.Options{Nodes: 12, Epochs: epochs, Rate: 1})
	hs.header.Overload = &trace.Overload{From: from, To: float64(from + seconds)}
	hs.header.Limits.Speed = 0.1
	random := rand.New(rand.NewPCG(1, 1))
	for i := range seconds * perSecond {
		hs.add(trace.Line{T: from + float64(i)/float64(perSecond), Deliver: fmt.Sprintf("%040x", i), To: random.Perm(hs.header.Nodes)[:5]})
	}
	hs.campaigns(random)
	_, summary := hs.run(t)
	return summary
}

// Two epochs after ten times their capacity, machines must keep promise 1 for the light mail that follows.
func TestPromiseOneReturnsAfterTenTimesTheCapacity(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes most of a minute")
	}
	t.Parallel()
	s := playOverload(t, 2400, 20, 6)
	t.Logf("%.0f listings a second during the overload; flag p99 %.1f s after it", s.Overload.ListingsPerS, s.FlagS.P99)
	needCases(t, "items that fell due after it", s.Checked.Listed, 4)
}
