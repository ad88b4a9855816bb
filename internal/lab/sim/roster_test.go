package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
)

func TestSeedsWithRosterChangesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for seed := range size(1, 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, err := RunRosterSeed(t.Context(), seed)
			if needNoViolation(t, h, err); err == nil {
				needCases(t, "roster changes", len(h.Versions), 1)
			}
		})
	}
}

// A run that keeps every promise shows nothing unless its versions took effect.
func TestNewcomersServeAndLeaversDoNot(t *testing.T) {
	t.Parallel()
	hs := newHardship(t, "steady", workload.Options{Nodes: 12, Epochs: 6, Rate: 0.5})
	hs.add(trace.Line{T: 1, Fault: trace.Roster, Join: []int{12, 13}, Leave: []int{4}})
	for second := range 50 {
		hs.add(trace.Line{T: float64(2 + second), Deliver: fmt.Sprintf("%032x", second), To: []int{0, 1, 2, 12, 13}})
	}
	straddling := strings.Repeat("ab", 16)
	hs.add(trace.Line{T: 28, Deliver: straddling, To: []int{0, 1}}, trace.Line{T: 33, Deliver: straddling, To: []int{2, 12, 13}})
	h, _ := hs.run(t)
	byNewcomers := 0
	for _, r := range h.Reports {
		if r.Body.State != client.Saved || r.Body.RosterVersion != 2 {
			continue
		}
		if r.Peer >= 12 {
			byNewcomers++
		}
		if slices.Contains(r.Body.Committee, 4) || !slices.Contains(r.Body.Committee, 12) {
			t.Fatalf("under version 2 the only committee is %v", r.Body.Committee)
		}
	}
	needCases(t, "newcomers' saved reports", byNewcomers, 1)
	if again, _ := hs.run(t); !reflect.DeepEqual(h, again) {
		t.Error("two runs gave different histories")
	}
}

// The second change's mail is filed ahead while the first's is still open, on machines that have little to spare.
func TestBusyMachinesGetThroughTwoRosterChanges(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes nearly a minute")
	}
	t.Parallel()
	hs := newHardship(t, "rosters", workload.Options{
		Nodes: 36, Epoch: 20 * time.Second, Sizes: map[string]int{"committee_size": 12, "links": 16, "paths": 8},
	})
	hs.header.PerMachine, hs.header.Limits = 12, trace.Limits{Cores: 1, Speed: 0.22}
	_, summary := hs.recordCalm(t)
	needCases(t, "roster changes", summary.RosterChanges, 2)
}

func TestPeersRestartAfterMoreVersionsThanAreKept(t *testing.T) {
	t.Parallel()
	hs := newHardship(t, "steady", workload.Options{Nodes: 8, Epochs: roster.Kept + 5, Rate: 0.5})
	hs.add(trace.Line{T: 1, Fault: trace.Roster, Join: []int{8}, Leave: []int{0}})
	for epoch := 1; epoch <= roster.Kept; epoch++ {
		hs.add(trace.Line{T: float64(10*epoch + 1), Fault: trace.Roster})
	}
	hs.add(trace.Line{T: 10*roster.Kept + 15, Fault: trace.Restart, Peers: []int{0, 1, 8}})
	_, summary := hs.run(t)
	needCases(t, "roster changes", summary.RosterChanges, roster.Kept+1)
}
