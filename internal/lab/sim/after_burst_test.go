package sim

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// This is like the scene `held_back` of contrib/promise-check. Nodes that share three cores get a burst
// of campaigns, and a third crash as it ends. Two epochs later they must take mail, and be current.
// But these accept more than they can list in that time.
func TestNodesTakeMailTwoEpochsAfterABurst(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	if knownbug.Open(t, "U230", `mail was refused for .* too long`, `^\{stale `, `^the last refusal was at`, casesCounted) {
		return
	}
	const nodes, perSecond, from, to = 18, 3500, 4, 7
	hs := newHardship(t, "steady", workload.Options{Nodes: nodes, Epochs: 4, Rate: 5, Scheme: "claim", Window: time.Hour})
	hs.header.PerMachine, hs.header.Limits = nodes, trace.Limits{Cores: 3, Speed: 0.35}
	hs.header.Overload = &trace.Overload{From: from, To: to}
	random := rand.New(rand.NewPCG(1, 1))
	for i := range perSecond * (to - from) {
		hs.add(trace.Line{T: from + float64(i)/perSecond, Deliver: fmt.Sprintf("%040x", i), To: random.Perm(nodes)[:4]})
	}
	third := random.Perm(nodes)[:nodes/3]
	hs.add(trace.Line{T: to, Fault: trace.Kill, Peers: third}, trace.Line{T: to + 0.2, Fault: trace.Restart, Peers: third})
	hs.campaigns(random)
	h, summary := hs.run(t)

	var last time.Duration
	for _, p := range h.Posts {
		if p.Code == http.StatusTooManyRequests {
			last = max(last, p.Sent)
		}
	}
	t.Logf("the last refusal was at %v", last)
	if late := last - to*time.Second - 2*h.Header.Epoch; late > 0 {
		t.Errorf("mail was refused for %v too long", late)
	}
	needCases(t, "items that every peer listed", listedByAll(h, nodes), perSecond*(to-from))
	needCases(t, "items that fell due afterwards", summary.Checked.Listed, 5)
}
