package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// Two peers reach only each other and the liars, who pass on heads and pulses, and no listing. With those they are connected.
// Whether they could deny it depends on where it falls between two heads.
func TestPeersThatAreShownOnlyHeadsDenyNothing(t *testing.T) {
	t.Parallel()
	for _, deliveredAt := range []float64{8, 9, 10, 12, 15} {
		t.Run(fmt.Sprint(deliveredAt), func(t *testing.T) { showOnlyHeads(t, deliveredAt) })
	}
}

func showOnlyHeads(t *testing.T, deliveredAt float64) {
	header := trace.Header{Nodes: 9, Epoch: 20, Epochs: 2, Popular: 0.56, Rare: 0.2, Liars: []int{6, 7, 8}}
	lines := []trace.Line{
		{Attack: trace.Vouch, By: header.Liars},
		{T: 1, Fault: trace.Partition, Sides: [][]int{{0, 1}, {2, 3, 4, 5}}},
		{T: deliveredAt, Deliver: strings.Repeat("ab", 16), To: []int{2, 3, 4, 5}},
		{T: 39, Fault: trace.Heal},
	}
	h, err := Run(t.Context(), Options{Header: header, Next: linesOf(lines), Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	noticed := func(l history.List) bool { return l.Peer == 0 && l.Stale && l.Sent.Seconds() > deliveredAt }
	if !slices.ContainsFunc(h.Lists, noticed) {
		t.Error("the listing was not kept from them")
	}
}
