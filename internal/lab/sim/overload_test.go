package sim

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// In two seconds a relay gets half as much again as a node takes in an epoch, while campaigns go on.
func TestAnOverloadedNodePushesBackAndRecovers(t *testing.T) {
	t.Parallel()
	const giant = 0
	hs := newHardship(t, "steady", workload.Options{Nodes: 8, Epochs: 2, Rate: 2})
	burst := int(1.5 * quota.LargestPerSecond * hs.header.Epoch)
	for i := range burst {
		hs.add(trace.Line{T: 2 * float64(i) / float64(burst), Deliver: fmt.Sprintf("%040x", i), To: []int{giant}})
	}
	campaigns := hs.campaigns(rand.New(rand.NewPCG(1, 1)))
	hs.pursue = func(r history.Report) bool { return r.Peer == giant }
	h, summary := hs.run(t)

	waiting, refusals := map[holding]bool{}, 0
	for _, o := range h.Offers {
		for _, peer := range o.To {
			waiting[holding{peer, o.Item}] = true
		}
	}
	for _, p := range h.Posts {
		for _, item := range p.Accepted {
			delete(waiting, holding{p.Peer, item})
		}
		if p.Code == http.StatusTooManyRequests {
			refusals++
		}
	}
	needCases(t, "refusals", refusals, 10)
	needCases(t, "popular items", summary.Checked.Listed+summary.Shed, campaigns)
	needCases(t, "of the relay's reports", len(pursued(t, h)), 3)
	if len(waiting) > 0 {
		t.Errorf("%d deliveries were never accepted", len(waiting))
	}
	if summary.SavedShare < 1 {
		t.Errorf("only %v of the accepted were saved", summary.SavedShare)
	}
}
