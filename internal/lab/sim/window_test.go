package sim

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// needTallies fails a run in which members seldom signed: a stale tally breaks no promise.
func needTallies(t *testing.T, h *history.History) {
	signed := 0
	for _, tally := range h.Tallies {
		if !tally.Stale {
			signed++
		}
	}
	needCases(t, "tallies that were not stale", signed, len(h.Tallies)*8/10)
}

func TestSlowCampaignsAreListed(t *testing.T) {
	t.Parallel()
	cases := []workload.Options{{Nodes: 7, Epochs: 48}, {Nodes: 9, Epochs: 48, Scheme: "claim"}, {Nodes: 56}}
	for _, o := range cases[:size(1, uint64(len(cases)))] {
		t.Run(fmt.Sprint(o.Nodes), func(t *testing.T) {
			t.Parallel()
			o.Rate = 0.1
			h, summary := newHardship(t, "slow", o).run(t)
			needCases(t, "items that fell due", summary.Checked.Listed, 20)
			needTallies(t, h)
		})
	}
}

// The window has as many epochs as a week has by default.
func TestAWeekOfRostersRestartsAndWipes(t *testing.T) {
	t.Parallel()
	week := int(size(70, 2016))
	o := workload.Options{Nodes: 7, Window: time.Duration(week) * 10 * time.Second, Epochs: week * 10 / 7, Rate: 0.02}
	h, summary := newHardship(t, "slow", o).run(t)
	old := 0
	for _, a := range h.Audits {
		if a.Epoch > a.Report.Body.ReportEpoch+uint64(week*6/7) {
			old++
		}
	}
	needCases(t, "audits of reports that were over six rosters old", old, 10)
	needCases(t, "items that fell due", summary.Checked.Listed, 50)
	needTallies(t, h)
}
