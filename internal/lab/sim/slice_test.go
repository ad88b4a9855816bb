package sim

import (
	"testing"
	"time"
)

// The network has the shape of a large one: three hops and several juries. The run crosses the end of an epoch.
func TestASliceKeepsThePromisesThroughTheThreeFailures(t *testing.T) {
	t.Parallel()
	r, err := RunSlice(t.Context(), SliceOptions{
		Nodes: 3000, Workload: "failures", Seed: 1, From: sliceEpoch - 15*time.Second, For: 20 * time.Second, Homes: 2,
		CustomSizes: map[string]int{"hops": 3, "committee_size": 15, "links": 16, "jury_size": 30, "planned_listings": 3, "planned_mail": 1},
		Progress:    func(string) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range r.Violations {
		t.Error(violation)
	}
	for name, d := range map[string]Delays{"at the homes": r.Flag, "at the target": r.FlagAtTarget, "elsewhere": r.FromProof} {
		if d.Items == 0 || d.Unlisted > 0 {
			t.Errorf("%s, %d of %d popular items were not listed", name, d.Unlisted, d.Items)
		}
	}
	if r.Miscounted > 0 {
		t.Errorf("%d counts were over 25%% out", r.Miscounted)
	}
	if r.Tallied == 0 {
		t.Errorf("none of %d saved reports was audited", r.Saved)
	}
}
