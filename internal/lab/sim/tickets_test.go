package sim

import (
	"fmt"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// The network is about the smallest that samples: a listing takes 35 holders, an estimate 48, and four in five report unasked.
func TestPickedRecipientsGainNothing(t *testing.T) {
	t.Parallel()
	const nodes, sample, threshold = 72, 48, 35
	hs := &hardship{header: trace.Header{Nodes: nodes, Epoch: 12, Epochs: 2, Popular: 0.8, Rare: 0.3, Sample: sample}}
	var everyone []int
	for peer := range nodes {
		if everyone = append(everyone, peer); peer%3 == 0 {
			hs.header.Liars = append(hs.header.Liars, peer)
		}
	}
	hs.add(trace.Line{Attack: trace.Lucky, By: hs.header.Liars})
	var sizes []int
	for _, at := range []float64{1, 7} { // The second waits for the next beacon, which comes before its epoch.
		for _, size := range []int{threshold - 5, threshold - 1, sample, sample, sample} {
			sizes = append(sizes, size)
			hs.add(trace.Line{T: at, Deliver: fmt.Sprintf("%032x", len(sizes)), To: everyone, Lowest: size})
		}
	}
	h, _ := hs.run(t)

	var delivered []int
	listed := 0
	for _, o := range h.Offers[:len(sizes)] {
		delivered = append(delivered, len(o.To))
		if slices.ContainsFunc(h.Entries, func(e history.Entry) bool { return e.Item == o.Item }) {
			listed++
		}
		if o.At >= h.Header.Epoch {
			t.Errorf("recipients were picked at %v, when the beacon had long been out", o.At)
		}
	}
	if slices.Sort(sizes); !slices.Equal(slices.Sorted(slices.Values(delivered)), sizes) {
		t.Errorf("the history has deliveries to %v peers, want %v", delivered, sizes)
	}
	needCases(t, "listed items with picked recipients", listed, 6)
}
