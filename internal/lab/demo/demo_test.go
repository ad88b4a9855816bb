package demo

import (
	"strings"
	"testing"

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
