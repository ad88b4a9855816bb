package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

// Items of every size, some too widely held for one proof, while liars make the most of their tickets.
// The checker demands of each the very listing and count that its sample proves.
func TestListingsAndCountsFollowTheSample(t *testing.T) {
	t.Parallel()
	const nodes, items = 48, 96
	for _, scheme := range []string{"stamp", "claim"}[:size(1, 2)] {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			hs := &hardship{header: trace.Header{
				Nodes: nodes, Epoch: 12, Epochs: 2, Popular: 0.5, Rare: 0.1, Schemes: []string{scheme},
				CustomSizes: map[string]int{"rate_ppm": 400_000, "need": 4, "sample": 10},
			}}
			for peer := 0; peer < nodes; peer += 3 {
				hs.header.Liars = append(hs.header.Liars, peer)
			}
			hs.add(trace.Line{Attack: trace.Lucky, By: hs.header.Liars})
			random := rand.New(rand.NewPCG(1, 1))
			for i := range items {
				hs.add(trace.Line{T: 20 * random.Float64(), Deliver: fmt.Sprintf("%032x", i), To: random.Perm(nodes)[:1+i%nodes]})
			}
			_, summary := hs.run(t)
			needCases(t, "items that fell due", summary.Checked.Listed, items/2)
		})
	}
}
