package sim

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Four of twelve are silent and one is down, so each of the rest hears six neighbours of eleven, with none to spare.
// In this seed's weather one frame in a thousand ends its link, which is back within about a second.
func TestLinksThatAreResetKeepNoPeerStaleForLong(t *testing.T) {
	t.Parallel()
	hs := newHardship(t, "silent", workload.Options{Nodes: 12, Epoch: 20 * time.Second, Epochs: 4})
	hs.add(trace.Line{Fault: trace.Kill, Peers: []int{hs.firstHonest()}})
	_, summary := hs.run(t)
	needCases(t, "items that fell due", summary.Checked.Listed, 10)
}
