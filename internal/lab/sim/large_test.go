package sim

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/workload"
)

// These networks are small, but work as the largest do: a sample, long paths and several juries.
func TestALargeNetworksPartsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	cases := []struct {
		workload                      string
		nodes, hops, juries, jurySize int
	}{
		{"hostile", 60, 2, 2, 30},
		{"sampled", 120, 3, 3, 30},
		{"partition", 120, 2, 1, 120},
	}
	for _, tc := range cases[:size(0, uint64(len(cases)))] {
		t.Run(tc.workload, func(t *testing.T) {
			t.Parallel()
			w, err := workload.New(tc.workload, workload.Options{
				Nodes: tc.nodes, Popular: 0.9, Epoch: 15 * time.Second, Epochs: 3, Rate: 0.2, Seed: 1,
				Sizes: map[string]int{"hops": tc.hops, "juries": tc.juries, "jury_size": tc.jurySize},
			})
			if err != nil {
				t.Fatal(err)
			}
			next, stop := w.Lines()
			defer stop()
			h, err := Run(t.Context(), Options{Header: w.Header, Next: next, Seed: 1})
			needNoViolation(t, h, err)
		})
	}
}
