package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// This is TestABurstOfCampaignsIsPushedBack of 3af02e5, at its full size. 5a69ac9 replaced it with one that declares an overload, and so owes less.
// Promise 1 is owed for all that is accepted within an epoch. Nodes may refuse mail, but
// shutting the gates is no way to pass, since half of the burst must be listed all the same.
func TestABurstOfCampaignsIsPushedBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute")
	}
	t.Parallel()
	const perSecond, burst = 8000, 32_000
	hs := newHardship(t, "steady", workload.Options{Nodes: 8, Epochs: 4, Rate: 2})
	random := rand.New(rand.NewPCG(1, 1))
	for i := range burst {
		hs.add(trace.Line{T: 8 + float64(i)/perSecond, Deliver: fmt.Sprintf("%032x", i), To: random.Perm(hs.header.Nodes)[:5]})
	}
	hs.pursue = func(history.Report) bool { return true }
	h, summary := hs.run(t)
	t.Logf("violations: %+v", summary.Violations)

	needCases(t, "refusals", needAllAccepted(t, h), 10)
	if summary.SavedShare < 1 {
		t.Errorf("only %v of the accepted were saved", summary.SavedShare)
	}
	needCases(t, "items that fell due or were shed", summary.Checked.Listed+summary.Shed, burst)
	needCases(t, "items that fell due", summary.Checked.Listed, burst/10)
	needCases(t, "items that every peer listed", listedByAll(h, hs.header.Nodes), burst/2)
	needCases(t, "pursued reports", len(pursued(t, h)), 10)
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

// This is the scene `overload` of contrib/promise-check at half its size: the nodes share cores, a sixth of one each, and accept everything.
func TestABurstOnSharedCoresIsListed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes most of a minute")
	}
	t.Parallel()
	const nodes, perSecond, seconds = 12, 2400, 5
	hs := newHardship(t, "steady", workload.Options{Nodes: nodes, Epochs: 2, Rate: 1})
	hs.header.PerMachine, hs.header.Limits = nodes, trace.Limits{Cores: 2}
	random := rand.New(rand.NewPCG(1, 1))
	for i := range perSecond * seconds {
		hs.add(trace.Line{T: 6 + float64(i)/perSecond, Deliver: fmt.Sprintf("%032x", i), To: random.Perm(nodes)[:5]})
	}
	_, summary := hs.run(t)
	t.Logf("violations: %+v", summary.Violations)
}

// Each node takes its part within its documented rate. Only to verify each report once would take these machines over two epochs.
func TestABurstBeyondTheHardwareIsListed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	t.Parallel()
	if knownbug.Open(t, "P12", `items were never listed`, lateOrStale, casesCounted) {
		return
	}
	const nodes, perSecond, seconds = 8, 1500, 6
	hs := newHardship(t, "steady", workload.Options{Nodes: nodes, Epochs: 1, Rate: 1})
	hs.header.Limits.Speed = 0.03
	random := rand.New(rand.NewPCG(1, 1))
	for i := range perSecond * seconds {
		hs.add(trace.Line{T: 1 + float64(i)/perSecond, Deliver: fmt.Sprintf("%032x", i), To: random.Perm(nodes)[:5]})
	}
	// Only the first violations are printed, and those may be of items that were listed in time.
	if _, s := hs.run(t); s.NeverListed > 0 {
		t.Errorf("%d items were never listed", s.NeverListed)
	}
}
