package sim

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

func runWorkload(t *testing.T, w *workload.Workload, seed uint64, mishaps bool) {
	next, stop := w.Lines()
	defer stop()
	h, err := Run(t.Context(), Options{Header: w.Header, Next: next, Seed: seed, Mishaps: mishaps})
	if err != nil {
		t.Fatal(err)
	}
	if violations := check.Run(h).Violations; len(violations) > 0 {
		t.Errorf("%d violations; the first: %v", len(violations), violations[0])
	}
}

func TestPanelsKeepEveryPromiseUnderRandomAttacks(t *testing.T) {
	for seed := range size(1, 12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := workload.Random(seed)
			w.Header.Panels = 3
			runWorkload(t, w, seed, true)
		})
	}
}

// These networks are small, but work as the largest do: a sample, calls, long lanes and panels.
func TestALargeNetworksPartsKeepEveryPromise(t *testing.T) {
	cases := []struct {
		workload            string
		nodes, hops, panels int
	}{
		{"hostile", 60, 2, 2},
		{"sampled", 120, 3, 3},
		{"partition", 120, 2, 0},
	}
	for _, tc := range cases[:size(0, uint64(len(cases)))] {
		t.Run(tc.workload, func(t *testing.T) {
			t.Parallel()
			w, err := workload.New(tc.workload, workload.Options{
				Nodes: tc.nodes, Popular: 0.9, Epoch: 15 * time.Second, Epochs: 3, Rate: 0.2, Seed: 1, Hops: tc.hops, Panels: tc.panels,
			})
			if err != nil {
				t.Fatal(err)
			}
			runWorkload(t, w, 1, false)
		})
	}
}
