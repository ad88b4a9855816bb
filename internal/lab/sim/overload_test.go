package sim

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// In two seconds a relay gets half as much again as a node takes in that time, while campaigns go on.
func TestAnOverloadedNodePushesBackAndRecovers(t *testing.T) {
	t.Parallel()
	const giant = 0
	hs := newHardship(t, "steady", workload.Options{Nodes: 8, Epochs: 2, Rate: 2})
	burst := int(1.5 * (params.MailBurst + 2*params.MailPerSecond))
	for i := range burst {
		hs.add(trace.Line{T: 2 * float64(i) / float64(burst), Deliver: fmt.Sprintf("%040x", i), To: []int{giant}})
	}
	campaigns := hs.campaigns(rand.New(rand.NewPCG(1, 1)))
	hs.pursue = func(r history.Report) bool { return r.Peer == giant }
	h, summary := hs.run(t)

	needRecovery(t, h, summary)
	needCases(t, "popular items", summary.Checked.Listed+summary.Shed, campaigns)
	needCases(t, "of the relay's reports", len(pursued(t, h)), 3)
}

// Computing takes no time in this run, but a jury lists only so much in a slot. A burst of campaigns puts
// it behind, while ordinary mail goes on. Promise 1 is owed for all that is accepted within an epoch.
// Refusals spread many items' deliveries wider than that, so they never fall due; but
// shutting the gates is no way to pass, since half of the burst must be listed all the same.
func TestABurstOfCampaignsIsPushedBack(t *testing.T) {
	t.Parallel()
	const perSecond = 8000
	burst := int(size(6000, 32_000))
	hs := newHardship(t, "steady", workload.Options{Nodes: 8, Epochs: 4, Rate: 2})
	random := rand.New(rand.NewPCG(1, 1))
	for i := range burst {
		hs.add(trace.Line{T: 8 + float64(i)/perSecond, Deliver: fmt.Sprintf("%032x", i), To: random.Perm(hs.header.Nodes)[:5]})
	}
	hs.pursue = func(history.Report) bool { return true }
	h, summary := hs.run(t)

	needRecovery(t, h, summary)
	needCases(t, "items that fell due or were shed", summary.Checked.Listed+summary.Shed, burst)
	needCases(t, "items that fell due", summary.Checked.Listed, burst/10)
	needCases(t, "items that every peer listed", listedByAll(h, hs.header.Nodes), burst/2)
	needCases(t, "pursued reports", len(pursued(t, h)), 10)
}

// needRecovery requires that nodes refused mail, took all of it in the end, and saved what they took.
func needRecovery(t *testing.T, h *history.History, summary check.Summary) {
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
	if len(waiting) > 0 {
		t.Errorf("%d deliveries were never accepted", len(waiting))
	}
	if summary.SavedShare < 1 {
		t.Errorf("only %v of the accepted were saved", summary.SavedShare)
	}
}

// listedByAll counts the items that each of so many peers listed during the watch.
func listedByAll(h *history.History, peers int) (items int) {
	shown, showers := map[holding]bool{}, map[history.ItemID]int{}
	for _, l := range h.Lists {
		for _, id := range l.Entries {
			if at := (holding{l.Peer, h.Entries[id].Item}); l.Received <= h.Watched && !shown[at] {
				shown[at] = true
				if showers[at.item]++; showers[at.item] == peers {
					items++
				}
			}
		}
	}
	return items
}
