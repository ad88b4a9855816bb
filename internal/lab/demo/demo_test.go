package demo

import (
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
)

func TestTheCampaignIsFlagged(t *testing.T) {
	var out strings.Builder
	if err := Run(t.Context(), Options{Nodes: 12, Bin: clustertest.Bin(t), Out: &out}); err != nil {
		t.Fatalf("%v\n%s", err, &out)
	}
	for _, want := range []string{"thresholds are raised", "http://127.0.0.1:", "FLAGGED by all 12 relays", "not listed"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the output lacks %q:\n%s", want, &out)
		}
	}
}

func TestARelayFlagsWhatItsMilterWouldScore(t *testing.T) {
	verdicts := []client.Verdict{
		{Status: client.Popular},
		{Status: client.Stale, Remembered: &client.Memory{Certified: true}},
		{Status: client.Stale, Remembered: &client.Memory{Certified: true, Reported: true}},
		{Status: client.Reported},
		{Status: client.NotPopular},
	}
	answers := make([]client.Results, len(verdicts))
	for i, v := range verdicts {
		answers[i].Results = []client.Result{{Verdict: v}}
	}
	s, m := &stage{peers: make([]peer, len(verdicts))}, &message{Listed: make([]bool, len(verdicts))}
	s.record([]*message{m}, answers)
	if want := []bool{true, true, false, false, false}; !slices.Equal(m.Listed, want) {
		t.Errorf("the relays that flag it are %v, want %v", m.Listed, want)
	}
}
