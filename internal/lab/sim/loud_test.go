package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Liars mail each junk item to two of four honest relays, and to two of their own. Real campaigns reach just those four.
// Promise 1 is owed to them: no junk item is popular, and no machine has a limit.
// Ten planned listings a second among 24 peers are more for each than the default is among 1,000.
func TestJunkMailedToAFewRelaysBuriesNoneOfTheirCampaigns(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a quarter of a minute")
	}
	t.Parallel()
	if knownbug.Open(t, "N25", `it was not listed at 95% of peers`, `^\{listed `, casesCounted) {
		return
	}
	const junkPerSecond = 200
	hs := newHardship(t, "steady", workload.Options{Nodes: 24, Epochs: 2, Rate: 1, Liars: new(0.3), Sizes: map[string]int{"planned_listings": 10}})
	random, seconds := rand.New(rand.NewPCG(1, 1)), int(hs.header.Length().Seconds())
	victims := slices.DeleteFunc(random.Perm(hs.header.Nodes), hs.lies)[:4]
	twoOf := func(peers []int) []int {
		order := random.Perm(len(peers))
		return []int{peers[order[0]], peers[order[1]]}
	}
	for i := range junkPerSecond * seconds {
		hs.add(trace.Line{T: float64(i) / junkPerSecond, Deliver: fmt.Sprintf("%040x", i), To: slices.Concat(twoOf(victims), twoOf(hs.header.Liars))})
	}
	for second := 1; second < seconds; second++ {
		hs.add(trace.Line{T: float64(second), Deliver: fmt.Sprintf("%032x", second), To: victims})
	}
	_, summary := hs.run(t)
	needCases(t, "items with loud holders", summary.Loud.Items, 10)
}
