package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Seed 9102 of `hostile` with claims, made small. Its largest relay has 380 messages a second, and each liar floods with 10,000 claims an epoch.
// The relay's core can carry its mail, but the flood makes its ticks late. Each campaign has three holders beside it.
func TestAFloodCannotKeepALargeRelayFromReporting(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	if summary := playBusyGiant(t, 0.06); summary.SavedShare < 0.99 {
		t.Errorf("only %v of reports were saved", summary.SavedShare)
	}
}

// This one is held back only a little.
func TestAFloodCannotKeepALargeRelayOnAFasterCoreFromReporting(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	if summary := playBusyGiant(t, 0.078); summary.SavedShare < 0.99 {
		t.Errorf("only %v of reports were saved", summary.SavedShare)
	}
}

// The same, while every liar batches reports first and keeps their receipts.
func TestLiarsWhoKeepReceiptsCannotKeepALargeRelayFromReporting(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	if summary := playBusyGiant(t, 0.06, trace.Preempt, trace.Drop); summary.SavedShare < 2.0/3 {
		t.Errorf("only %v of reports were saved", summary.SavedShare)
	}
}

// With no flood this core carries all of its mail too.
func TestAFloodCannotKeepALargeRelayOnASlowerCoreFromReporting(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	playBusyGiant(t, 0.045)
}

func playBusyGiant(t *testing.T, speed float64, attacks ...string) check.Summary {
	hs := newHardship(t, "steady", workload.Options{Nodes: 18, Epoch: 20 * time.Second, Epochs: 2, Rate: 1, Liars: new(1.0 / 3), Scheme: "claim"})
	giant, random := hs.firstHonest(), rand.New(rand.NewPCG(1, 1))
	hs.add(
		trace.Line{Attack: trace.Flood, Count: 10_000, By: hs.header.Liars},
		trace.Line{Fault: trace.Limit, Peers: []int{giant}, Limits: trace.Limits{Cores: 1, Speed: speed}},
	)
	hs.relay(giant, 380, random)
	for _, attack := range attacks {
		hs.add(trace.Line{Attack: attack, By: hs.header.Liars})
	}
	for second := 1; second < 20; second++ {
		others := slices.DeleteFunc(random.Perm(hs.header.Nodes), func(p int) bool { return p == giant || hs.lies(p) })
		hs.add(trace.Line{T: float64(second), Deliver: fmt.Sprintf("ff%038x", second), To: append(others[:3], giant)})
	}
	summary := hs.runCalm(t)
	needCases(t, "items that fell due", summary.Checked.Listed, 19)
	return summary
}
