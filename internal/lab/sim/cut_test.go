package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// A third of the network is cut off while liars bury items that have no holder to spare. The others
// stay in touch, so a holder cannot tell that its reports are lost. There are enough peers that paths matter.
func TestBuriedItemsOutlastACut(t *testing.T) {
	t.Parallel()
	items := int(size(50, 500))
	hs := newHardship(t, "steady", workload.Options{Nodes: int(size(24, 150)), Epoch: 20 * time.Second, Epochs: 3, Rate: 0.2, Liars: new(1.0 / 3)})
	random := rand.New(rand.NewPCG(1, 1))
	for i := range items {
		item, from := fmt.Sprintf("%032x", i), 20+12*random.Float64()
		hs.add(trace.Line{T: from - 0.5, Attack: trace.Bury, Item: item, By: hs.header.Liars})
		for _, peer := range slices.DeleteFunc(random.Perm(hs.header.Nodes), hs.lies)[:4] {
			hs.add(trace.Line{T: from + 7.5*random.Float64(), Deliver: item, To: []int{peer}})
		}
	}
	peers := random.Perm(hs.header.Nodes)
	hs.add(trace.Line{T: 29, Fault: trace.Partition, Sides: [][]int{peers[:len(peers)/3], peers[len(peers)/3:]}}, trace.Line{T: 49.5, Fault: trace.Heal})
	_, summary := hs.run(t)
	needCases(t, "items that fell due", summary.Checked.Listed, items/2)
}
