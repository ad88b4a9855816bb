package sim

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Both floods are beyond every ration. There are seven committees, since each member of a smaller network must be ready to sign for more of one relay's mail.
func TestAFloodCostsNoMoreForBeingLarger(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	play := func(fakes float64) check.Summary {
		hs := newHardship(t, "steady", workload.Options{
			Nodes: 15, Epochs: 1, Rate: 10, Liars: new(1.0 / 3), Scheme: "claim", Window: time.Hour, Sizes: map[string]int{"committee_size": 2, "planned_listings": 20},
		})
		hs.add(trace.Line{Attack: trace.Flood, Count: int(fakes * hs.header.Epoch), Shared: true, By: hs.header.Liars})
		s := hs.runCalm(t)
		t.Logf("%.0f fakes a second from each liar: %.2f%% of a core, %.0f kB/s, %d fakes listed, scored in %.1f s", fakes, s.CPUPercent.Mean, s.RxKBPerS.Mean, s.JunkListed, s.ScoreS.P99)
		needCases(t, "items that fell due", s.Checked.Listed, 10)
		return s
	}
	small, large := play(2500), play(10_000)
	for what, rise := range map[string]float64{
		"CPU":          large.CPUPercent.Mean / small.CPUPercent.Mean,
		"bytes":        large.RxKBPerS.Mean / small.RxKBPerS.Mean,
		"listed fakes": float64(large.JunkListed) / float64(small.JunkListed),
	} {
		if !(rise < 1.5) {
			t.Errorf("four times the flood has %.2f times the %s", rise, what)
		}
	}
}
