package sim

import (
	"math/rand/v2"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/workload"
)

// For 30 s relays get half as much again as the fixed rate, which would use their bursts up in 19.
func TestAQuotaFollowsWhatTheNetworkCarries(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute")
	}
	t.Parallel()
	for name, tc := range map[string]struct {
		nodes, relays int
		refuses       bool
	}{
		"all of a small network": {nodes: 6, relays: 6},
		"one of a larger":        {nodes: 16, relays: 1, refuses: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hs := newHardship(t, "steady", workload.Options{Nodes: tc.nodes, Epochs: 3, Rate: 1})
			for relay := range tc.relays {
				hs.relay(relay, 1600, rand.New(rand.NewPCG(1, uint64(relay))))
			}
			h, summary := hs.run(t)
			if refusals := needAllAccepted(t, h); refusals > 0 != tc.refuses || summary.SavedShare < 1 {
				t.Errorf("there were %d refusals, and %v of the accepted were saved", refusals, summary.SavedShare)
			}
			t.Logf("for %v; saved in %+v s", hs.header.Length(), summary.SavedS)
		})
	}
}
