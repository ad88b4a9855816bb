package sim

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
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

	needCases(t, "refusals", needAllAccepted(t, h), 10)
	if summary.SavedShare < 1 {
		t.Errorf("only %v of the accepted were saved", summary.SavedShare)
	}
	needCases(t, "popular items", summary.Checked.Listed+summary.Shed, campaigns)
	needCases(t, "of the relay's reports", len(pursued(t, h)), 3)
}

// Eight nodes each take 10,000 fingerprints in two seconds, which is within their burst, so the run declares no
// overload. Promise 1 is owed for all 16,000 campaigns, and every report must be saved.
func TestABurstThatNodesTakeIsListedAndSaved(t *testing.T) {
	t.Parallel()
	burst := int(size(6000, 16_000))
	hs := newHardship(t, "steady", workload.Options{Nodes: 8, Epochs: 4, Rate: 2})
	hs.burst(burst, rand.New(rand.NewPCG(1, 1)))
	hs.pursue = func(history.Report) bool { return true }
	h, summary := hs.run(t)

	needAllAccepted(t, h)
	if summary.SavedShare < 1 {
		t.Errorf("only %v of the accepted were saved", summary.SavedShare)
	}
	needCases(t, "items that fell due", summary.Checked.Listed, burst)
	needCases(t, "pursued reports", len(pursued(t, h)), 10)
}

// burst adds campaigns of five holders each, at 8,000 a second from 8 s on.
func (hs *hardship) burst(campaigns int, random *rand.Rand) {
	const perSecond = 8000
	for i := range campaigns {
		hs.add(trace.Line{T: 8 + float64(i)/perSecond, Deliver: fmt.Sprintf("%040x", i), To: random.Perm(hs.header.Nodes)[:5]})
	}
}

// A burst of campaigns comes at fifty times the planned rate, while ordinary mail goes on. The run declares
// that as an overload until the nodes have taken it all. The network must go on listing at the planned
// rate meanwhile, and lose nothing that it saved. Two epochs after the relief it must be as good as new.
func TestABurstOfCampaignsIsOutlived(t *testing.T) {
	t.Parallel()
	const relief = 18
	burst := int(size(6000, 32_000))
	hs := newHardship(t, "steady", workload.Options{Nodes: 8, Epochs: 6, Rate: 2})
	hs.header.Overload = &trace.Overload{From: 8, To: relief}
	random := rand.New(rand.NewPCG(1, 1))
	hs.burst(burst, random)
	hs.campaigns(random)
	hs.pursue = func(history.Report) bool { return true }
	h, summary := hs.run(t)

	needAllAccepted(t, h)
	needCases(t, "items of the overload", summary.Overload.Items, burst)
	began, lasted := h.Header.Overload.From+params.Lease(h.Header.Epoch), h.Header.Overload.To-h.Header.Overload.From // Nothing is shown before its lease ends.
	during := lo.CountBy(check.Run(h).Flags, func(f check.Flag) bool { return f.Listed && f.From+f.Took >= began && f.From+f.Took < began+lasted })
	needCases(t, "listings a second during it", during/int(lasted.Seconds()), hs.header.Sizes().PlannedListings)
	needCases(t, "items that fell due after it", summary.Checked.Listed, 10)
	needCases(t, "pursued reports", len(pursued(t, h)), 10)

	recovered := h.Header.Overload.To + 2*h.Header.Epoch
	after := slices.DeleteFunc(slices.Clone(h.Offers), func(o history.Offer) bool { return o.At < recovered })
	for id, saved := range followed(h) {
		if !saved && slices.ContainsFunc(after, func(o history.Offer) bool { return o.Item == id.item }) {
			t.Errorf("peer %d's report of %v came after the recovery, and was never saved", id.peer, h.Items[id.item])
		}
	}
}

// needAllAccepted requires that nodes took all of the mail in the end. It returns how often they refused some.
func needAllAccepted(t *testing.T, h *history.History) (refusals int) {
	waiting := map[holding]bool{}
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
	if len(waiting) > 0 {
		t.Errorf("%d deliveries were never accepted", len(waiting))
	}
	return refusals
}

// Liars flood with true claims, which honest peers must store, prove and list. Their ordinary mail is light, so no promise is excused.
func TestAFloodOfClaimsLeavesSlowPeersCurrent(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string]trace.Limits{"slow cores": {Speed: 0.03}, "thin lines": {MbitPerS: 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hs := newHardship(t, "steady", workload.Options{Nodes: 15, Epochs: int(size(1, 3)), Rate: 1, Liars: new(1.0 / 3), Scheme: "claim"})
			for peer := range hs.header.Nodes {
				if !hs.lies(peer) {
					hs.add(trace.Line{Fault: trace.Limit, Peers: []int{peer}, Limits: limits})
				}
			}
			hs.add(trace.Line{Attack: trace.Flood, Shared: true, By: hs.header.Liars}, trace.Line{Attack: trace.Stall, By: hs.header.Liars})
			campaigns := hs.campaigns(rand.New(rand.NewPCG(1, 1)))
			_, summary := hs.run(t)
			needCases(t, "items that fell due", summary.Checked.Listed, campaigns/2)
		})
	}
}

// Slow machines get as many campaigns as they can list, and then, in another run, two and a half times as many. They must keep four
// fifths of the first rate, promises 2 to 4 throughout, bounded queues, and promise 1 again two epochs after the relief.
func TestOverloadedMachinesGoOnListing(t *testing.T) {
	t.Parallel()
	const capacity, from = 240, 2
	seconds := int(size(10, 30))
	play := func(perSecond int) (h *history.History, summary check.Summary, rate int) {
		hs := newHardship(t, "steady", workload.Options{Nodes: 12, Epochs: seconds/10 + 3, Rate: 1})
		hs.header.Overload = &trace.Overload{From: from, To: float64(from + seconds)}
		hs.header.Limits.Speed = 0.1
		random := rand.New(rand.NewPCG(1, 1))
		for i := range seconds * perSecond {
			hs.add(trace.Line{T: from + float64(i)/float64(perSecond), Deliver: fmt.Sprintf("%040x", i), To: random.Perm(hs.header.Nodes)[:5]})
		}
		hs.campaigns(random)
		// The rate is that of the slowest peer's certificates. The lease would take over half of a short overload.
		certified := map[roster.ID]int{}
		hs.ticked = func(at time.Duration, id roster.ID, l *list.List) {
			if _, counted := certified[id]; !counted && at.Seconds() >= hs.header.Overload.To {
				certified[id] = lo.CountBy(lo.Range(seconds*perSecond), func(i int) bool {
					_, has := l.Certified(parse(history.Item{Scheme: "stamp", Fingerprint: fmt.Sprintf("%040x", i)}))
					return has
				})
			}
		}
		h, summary = hs.run(t)
		return h, summary, lo.Min(lo.Values(certified)) / seconds
	}
	_, _, best := play(capacity)
	h, overloaded, rate := play(capacity * 5 / 2)

	needCases(t, "listings a second at capacity", best, capacity*2/3)
	needCases(t, "listings a second under overload", rate, best*4/5)
	needCases(t, "items that fell due after it", overloaded.Checked.Listed, 4)
	drops := 0
	for _, s := range h.Statuses {
		for _, q := range s.Queues {
			if q.Dropped > 0 {
				drops++
			}
			if q.Waiting > params.WaitingBytes/flow.Overhead {
				t.Errorf("peer %d had %d waiting in %s", s.Peer, q.Waiting, q.Name)
			}
		}
	}
	refusals := lo.CountBy(h.Posts, func(p history.Post) bool { return p.Code == http.StatusTooManyRequests })
	if testing.Short() { // Its backlog is listed in time, and so is rightly neither refused nor dropped.
		needCases(t, "campaigns a second that had to wait", capacity*5/2-rate, capacity/4)
		return
	}
	needCases(t, "refusals, and statuses of queues that had dropped something", refusals+drops, 1)
}
