package sim

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// The checker judges every answer. The test adds that, with no fault, the first answer is already right.
func TestAReportCountsInEveryEpochOfItsHoldingAndNoOther(t *testing.T) {
	t.Parallel()
	hs := newHardship(t, "steady", workload.Options{Nodes: 12, Epochs: 2, Rate: 1, Liars: new(1.0 / 3)})
	hs.header.Epochs = 5 // The last of these reports' epochs is dropped before the audit begins.
	hs.pursue, hs.revisit = func(history.Report) bool { return true }, true
	h, _ := hs.run(t)

	type question struct {
		inherited bool
		age       uint64
	}
	asked := map[question]int{}
	for _, a := range h.Audits {
		if first := a.Tallies[0]; first.Sent < h.Watched {
			asked[question{a.Report.Body.ReportEpoch < a.Epoch, first.Epoch - a.Epoch}]++
			if !slices.Contains(first.Body.Holders, a.Report.Peer) || first.Body.Count == 0 {
				t.Errorf("in epoch %d, peer %d's report was not counted for epoch %d: %+v", first.Epoch, a.Report.Peer, a.Epoch, first.Body.Holders)
			}
		}
	}
	for _, q := range []question{{false, 2}, {false, 3}, {true, 1}, {true, 2}, {true, 3}} {
		needCases(t, fmt.Sprintf("tallies like %+v", q), asked[q], 10)
	}
	empty := slices.DeleteFunc(h.Tallies, func(t history.Tally) bool {
		return t.Code != http.StatusOK || len(t.Body.Tallies) == 0 || len(t.Body.Holders) > 0
	})
	needCases(t, "tallies of expired reports", len(empty), 40)
}
