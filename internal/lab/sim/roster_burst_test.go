package sim

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Machines that are over half busy have no room for a burst. Each 2 s are set against the same ones of a calm epoch.
func TestARosterChangeMakesNoBurstOfWork(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute")
	}
	t.Parallel()
	const epoch, step = 20 * time.Second, 2 * time.Second
	hs := newHardship(t, "siege", workload.Options{
		Nodes: 66, Epoch: epoch, Epochs: 6, Sizes: map[string]int{"committee_size": 11, "paths": 6, "links": 20, "jury_size": 33},
	})
	hs.add(trace.Line{T: 21, Fault: trace.Roster, Join: []int{66, 67}}) // It begins at t=80.
	h, summary := hs.run(t)
	needCases(t, "roster changes", summary.RosterChanges, 1)
	for what, count := range map[string]func(history.Usage) int64{
		"CPU": func(u history.Usage) int64 { return int64(u.CPU) }, "traffic": func(u history.Usage) int64 { return u.RxBytes },
	} {
		used, last := make([]float64, 6*epoch/step), map[int]int64{}
		for _, u := range h.Usages {
			if i := int(u.At.Round(step)/step) - 1; i >= 0 && i < len(used) {
				used[i] += float64(count(u) - last[u.Peer])
			}
			last[u.Peer] = count(u)
		}
		calm, later := used[epoch/step:2*epoch/step], used[2*epoch/step:]
		for i := range later {
			later[i] /= calm[i%len(calm)]
		}
		if t.Logf("%s, from t=40: %.1f times the calm's", what, later); slices.Max(later) > 2 {
			t.Errorf("%s more than doubled", what)
		}
	}
}
