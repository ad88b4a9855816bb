package sim

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Each liar makes up 5,000 claims a second. The machines have room, so no promise is excused. Among 24 peers all are in time.
func TestEveryItemIsListedInTimeUnderAVeryLargeFlood(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	if knownbug.Open(t, "M220", `\{Listed:[1-9]\d* Count:\d+ NotListed:0 Saved:0 Once:0 Epoch:0 Stale:\d+\}`, casesCounted) {
		return
	}
	hs := newHardship(t, "siege", workload.Options{Nodes: 48, Epochs: 2, Scheme: "claim", Window: time.Hour, Fakes: 5000})
	needCases(t, "items that fell due", hs.runCalm(t).Checked.Listed, 10)
}
