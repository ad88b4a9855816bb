package sim

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

const limitedNodes = 12

// runLimited plays steady mail for 40 s, with all nodes on one machine.
func runLimited(t *testing.T, limits trace.Limits, lines ...trace.Line) *history.History {
	w, err := workload.New("steady", workload.Options{Nodes: limitedNodes, Epoch: 10 * time.Second, Epochs: 4, Rate: 5, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	next, stop := w.Lines()
	defer stop()
	w.Header.PerMachine, w.Header.Limits = limitedNodes, limits
	h, err := Run(t.Context(), Options{Header: w.Header, Next: merge(next, lines), Seed: 1, Calm: true})
	if err != nil {
		t.Fatal(err)
	}
	return h
}

// meanPost returns how long it took to post mail, among the posts sent within a period.
func meanPost(h *history.History, from, to time.Duration) time.Duration {
	var sum, posts time.Duration
	for _, p := range h.Posts {
		if from <= p.Sent && p.Sent < to {
			sum, posts = sum+p.Received-p.Sent, posts+1
		}
	}
	return sum / max(posts, 1)
}

func TestEachLimitSlowsTheNetwork(t *testing.T) {
	t.Parallel()
	free := check.Run(runLimited(t, trace.Limits{})).Summary
	if free.CPUPercent.Mean == 0 {
		t.Error("no CPU time was charged")
	}
	for name, limits := range map[string]trace.Limits{
		"cores":       {Cores: 1, Speed: 0.02},
		"syncs":       {SyncsPerS: 3},
		"bytes saved": {DiskMiBPerS: 0.01},
		"bandwidth":   {MbitPerS: 0.02},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := check.Run(runLimited(t, limits)).Summary
			if s.SavedShare == 1 && s.SavedS.P50 < 2*free.SavedS.P50 {
				t.Errorf("reports were saved in %v s, and in %v s without limits", s.SavedS.P50, free.SavedS.P50)
			}
		})
	}
}

func TestNodesUseAllOfAFullMachineAndNoMore(t *testing.T) {
	t.Parallel()
	const cores = 2
	s := check.Run(runLimited(t, trace.Limits{Cores: cores, Speed: 0.005})).Summary
	if busy := s.CPUPercent.Mean * limitedNodes / cores; busy < 95 || busy > 100.5 {
		t.Errorf("the cores were %.1f%% busy", busy)
	}
}

func TestLimitsChangeDuringARun(t *testing.T) {
	t.Parallel()
	const s = time.Second
	h := runLimited(t, trace.Limits{},
		trace.Line{T: 10, Fault: trace.Limit, Peers: []int{0}, Limits: trace.Limits{Cores: 1, Speed: 0.01}},
		trace.Line{T: 20, Fault: trace.Limit, Peers: []int{0}})
	before, during, after := meanPost(h, 0, 9*s), meanPost(h, 11*s, 19*s), meanPost(h, 30*s, 40*s)
	if during < 3*before || after > 2*before {
		t.Errorf("a post took %v before the limit, %v under it, and %v after it", before, during, after)
	}
}

func TestStarvedNodesAreBusyUntilTheRelief(t *testing.T) {
	t.Parallel()
	w, err := workload.New("steady", workload.Options{Nodes: limitedNodes, Epoch: 10 * time.Second, Epochs: 3, Rate: 5, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	next, stop := w.Lines()
	defer stop()
	w.Header.Overload = &trace.Overload{From: 10, To: 20}
	h, err := Run(t.Context(), Options{Header: w.Header, Next: next, Seed: 1, Starve: true})
	if err != nil {
		t.Fatal(err)
	}
	used := map[time.Duration]time.Duration{}
	for _, u := range h.Usages {
		used[u.At] += u.CPU
	}
	busy := func(from, to time.Duration) float64 {
		return float64(used[to*time.Second]-used[from*time.Second]) / float64(limitedNodes*(to-from)*time.Second)
	}
	if during, after := busy(12, 20), busy(22, 30); during < 0.9 || after > 0.1 {
		t.Errorf("the nodes were %.2f busy while starved, and %.2f after", during, after)
	}
}
