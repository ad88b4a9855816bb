package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// runCalm is run with no loss, no wrong clocks and hardly any delay. It reports few of the violations.
func (hs *hardship) runCalm(t *testing.T) check.Summary {
	_, summary := hs.recordCalm(t)
	return summary
}

func (hs *hardship) recordCalm(t *testing.T) (*history.History, check.Summary) {
	slices.SortStableFunc(hs.lines, func(a, b trace.Line) int { return cmp.Compare(a.T, b.T) })
	h, err := Run(t.Context(), Options{Header: hs.header, Next: linesOf(hs.lines), Seed: 1, Calm: true, Overhear: hs.overhear, Ticked: hs.ticked})
	if err != nil {
		t.Fatal(err)
	}
	res := check.Run(h)
	s := res.Summary
	t.Logf("%d items fell due; flag p50 %.1f s, p99 %.1f s; %.3f of reports saved; %.0f kB/s received", s.Checked.Listed, s.FlagS.P50, s.FlagS.P99, s.SavedShare, s.RxKBPerS.Mean)
	if len(res.Violations) > 0 {
		t.Errorf("violations: %+v; the first is: %v", s.Violations, res.Violations[0])
	}
	return h, s
}

// savedShareFrom returns the share that was saved of the reports that were first asked after from some time on.
func savedShareFrom(h *history.History, from time.Duration) float64 {
	later := followed(h)
	for _, r := range h.Reports {
		if r.Sent < from {
			delete(later, holding{r.Peer, r.Item})
		}
	}
	all := len(later)
	maps.DeleteFunc(later, func(_ holding, saved bool) bool { return !saved })
	return float64(len(later)) / float64(max(1, all))
}

// One committee, of the size that 5,000 peers have, gets the planned mail and under half of the planned listings.
// Nobody lies, and nothing fails. That takes about a third of each line, if each report is batched once.
func TestThePlannedMailFitsLinesThatCanCarryIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	const peers, holders, plannedMail = 26, 5, 14
	hs := newHardship(t, "steady", workload.Options{Nodes: peers, Epochs: 4, Sizes: map[string]int{"committee_size": peers}})
	hs.header.Limits, hs.lines = trace.Limits{MbitPerS: 3}, nil
	random, gap := rand.New(rand.NewPCG(1, 1)), float64(holders)/(peers*plannedMail)
	for i := range int(hs.header.Length().Seconds() / gap) {
		hs.add(trace.Line{T: float64(i) * gap, Deliver: fmt.Sprintf("%040x", i), To: random.Perm(peers)[:holders]})
	}
	if s := hs.runCalm(t); s.SavedShare < 0.99 {
		t.Errorf("only %v of reports were saved", s.SavedShare)
	}
}

// The machines have little to spare. If late batches, proposals or retries multiplied, they would fall behind for good.
func TestBusyMachinesCarryTheirUsualLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	playBusy(t, false)
}

// The machines carry the load, until they are slowed for 15 s. Two epochs after the relief all must be well again.
func TestBusyMachinesRecoverFromAnOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	playBusy(t, true)
}

// playBusy is the run at 5,000 processes, made small: two hops, long first proofs, and nodes that share cores.
func playBusy(t *testing.T, slowed bool) {
	hs := newHardship(t, "steady", workload.Options{
		Nodes: 108, Epoch: 20 * time.Second, Epochs: 4, Popular: 0.47,
		Sizes: map[string]int{"committee_size": 12, "hops": 2, "links": 20, "paths": 6, "jury_size": 36},
	})
	// No relay is a giant: one that needs several shares of a full machine is slow for that reason alone.
	random := rand.New(rand.NewPCG(1, 1))
	copies := map[string]int{}
	for _, l := range hs.lines {
		copies[l.Deliver] += len(l.To)
	}
	for i, l := range hs.lines {
		if copies[l.Deliver] == 1 {
			hs.lines[i].To = []int{random.IntN(hs.header.Nodes)}
		}
	}
	usual := trace.Limits{Cores: 2, Speed: 0.42}
	hs.header.PerMachine, hs.header.Limits = 36, usual
	if slowed {
		all := make([]int, hs.header.Nodes)
		for i := range all {
			all[i] = i
		}
		hs.header.Overload = &trace.Overload{From: 5, To: 20}
		hs.add(
			trace.Line{T: 5, Fault: trace.Limit, Peers: all, Limits: trace.Limits{Cores: 2, Speed: 0.1}},
			trace.Line{T: 20, Fault: trace.Limit, Peers: all, Limits: usual},
		)
	}
	h, summary := hs.recordCalm(t)
	needCases(t, "items that fell due", summary.Checked.Listed, 10)
	if share := savedShareFrom(h, time.Minute); share < 0.99 {
		t.Errorf("only %.3f of the last epoch's reports were saved", share)
	}
}

// Lines that the mail fills must not fall further behind after a short restart of a quarter of the peers.
func TestFullLinesKeepPromiseOneThroughARestart(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	const peers, holders, perSecond = 24, 5, 100
	hs := newHardship(t, "steady", workload.Options{Nodes: peers, Epochs: 4, Rate: 10})
	hs.header.Limits = trace.Limits{MbitPerS: 3.8}
	random, some := rand.New(rand.NewPCG(1, 1)), []int{0, 1, 2, 3, 4, 5}
	for i := range int(hs.header.Length().Seconds()) * perSecond {
		hs.add(trace.Line{T: float64(i) / perSecond, Deliver: fmt.Sprintf("%040x", i), To: random.Perm(peers)[:holders]})
	}
	hs.add(trace.Line{T: 6, Fault: trace.Kill, Peers: some}, trace.Line{T: 8, Fault: trace.Restart, Peers: some})
	needCases(t, "items that fell due", hs.runCalm(t).Checked.Listed, 4000)
}
