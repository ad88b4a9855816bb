package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// These networks have the shape of a large one: several hops and juries, and sampled reports. For an epoch their honest
// peers have a third of the CPU that they need. Retries and repairs must not feed on each other, then or afterwards.
func TestStarvingALargeShapeMultipliesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	for _, scheme := range []string{"stamp", "claim"} {
		for _, hops := range []int{2, 3} {
			t.Run(fmt.Sprintf("%s, %d hops", scheme, hops), func(t *testing.T) {
				t.Parallel()
				hs := newHardship(t, "sampled", workload.Options{
					Nodes: 88, Epoch: 15 * time.Second, Epochs: 5, Rate: 10, Liars: new(0.15), Scheme: scheme,
					Sizes: map[string]int{"hops": hops, "committee_size": 11, "links": 30, "juries": 2, "jury_size": 22, "rate_ppm": 700_000},
				})
				hs.header.Overload = &trace.Overload{From: hs.header.Epoch, To: 2 * hs.header.Epoch}
				h, err := Run(t.Context(), Options{Header: hs.header, Next: linesOf(hs.lines), Seed: 1, Sites: true, Starve: true})
				if err != nil {
					t.Fatal(err)
				}
				res := check.Run(h)
				for _, v := range res.Violations {
					t.Error(v)
				}
				needCases(t, "items of the overload", res.Summary.Overload.Items, 30)
				needCases(t, "items that fell due after it", res.Summary.Checked.Listed, 10)
				received := receivedByEpoch(h)
				t.Logf("MB received in each epoch: %.0f; %+v; %v saved", received, res.Summary.Overload, res.Summary.SavedShare)
				// One epoch's mail waits, so the next may carry twice its own. The first has no earlier ones to compare.
				if received[1] > 1.5*received[0] || slices.Max(received) > 3*received[0] {
					t.Error("the traffic multiplied")
				}
			})
		}
	}
}

// receivedByEpoch returns the megabytes that honest peers received in each epoch of the watch.
func receivedByEpoch(h *history.History) []float64 {
	received, last := make([]float64, h.Watched/h.Header.Epoch), map[int]int64{}
	for _, u := range h.Usages {
		if epoch := int((u.At - 1) / h.Header.Epoch); u.At > 0 && epoch < len(received) {
			received[epoch] += float64(u.RxBytes-last[u.Peer]) / 1e6
		}
		last[u.Peer] = u.RxBytes
	}
	return received
}
