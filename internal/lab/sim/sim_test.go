package sim

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// size picks the smaller number under -short, which is how the race detector runs.
func size(short, full uint64) uint64 {
	if testing.Short() {
		return short
	}
	return full
}

func TestASeedReplaysExactly(t *testing.T) {
	seeds := []uint64{0, FirstSlowSeed + 1, 1, 2, 3, 4, 5, FirstStarvedSeed + 1}
	for _, seed := range seeds[:size(2, uint64(len(seeds)))] {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var runs [2]*history.History
			for i := range runs {
				var err error
				if runs[i], err = RunSeed(t.Context(), seed); err != nil {
					t.Fatal(err)
				}
			}
			if !reflect.DeepEqual(runs[0], runs[1]) {
				t.Error("two runs gave different histories: look for a map's order, the real clock or global randomness")
			}
		})
	}
}

// regressions are seeds that once broke a promise.
var regressions = []struct {
	seed uint64
	what string
}{
	{56, "a slow clock and an empty disk took the epoch back; a fast one at a start kept the peer out after it was put right"},
	{102783, "a peer that heard one minority and then another took them for a majority"},
	{109106, "the same, when a partition gave way to a kill"},
	{105651, "no honest lane brought a committee's votes to the desk, and editions stopped"},
	{105039, "no honest lane brought four holders' reports to the item's committee"},
	{103001, "slow liars in a partition made a peer wait 8 s for one of them after the heal"},
	{111324, "a holder lost its disk after a liar swallowed its report, and another's tips were lost"},
	{2000100331, "a holder with a slow clock dated its signed copy so that it expired early"},
	{2000200288, "a fast clock was put right only after the epoch in which it had dated a signed copy began"},
	{2000302048, "a holder lost its disk after a liar swallowed its report of a signed copy, which has no tips"},
}

func TestFixedSeedsKeepEveryPromise(t *testing.T) {
	Soak(t.Context(), 1, size(2, 48), func(seed uint64, h *history.History, err error) { judge(t, seed, h, err) })
}

func TestPatientSeedsKeepEveryPromise(t *testing.T) {
	for _, first := range []uint64{FirstPatientSeed, FirstMixedSeed} {
		Soak(t.Context(), first+1, size(1, 24), func(seed uint64, h *history.History, err error) { judge(t, seed, h, err) })
	}
}

func TestSampledSeedsKeepEveryPromise(t *testing.T) {
	Soak(t.Context(), workload.FirstSampledSeed, size(0, 2), func(seed uint64, h *history.History, err error) { judge(t, seed, h, err) })
}

func TestSignedSeedsKeepEveryPromise(t *testing.T) {
	Soak(t.Context(), workload.FirstSignedSeed+1, size(1, 8), func(seed uint64, h *history.History, err error) { judge(t, seed, h, err) })
}

func TestRegressions(t *testing.T) {
	for _, tc := range regressions[:size(1, uint64(len(regressions)))] {
		t.Run(tc.what, func(t *testing.T) {
			t.Parallel()
			h, err := RunSeed(t.Context(), tc.seed)
			judge(t, tc.seed, h, err)
		})
	}
}

func judge(t *testing.T, seed uint64, h *history.History, err error) {
	if err != nil {
		t.Errorf("tallylab soak --replay %d: %v", seed, err)
	} else if verdict := firstViolation(check.Run(h)); verdict != nil {
		t.Errorf("tallylab soak --replay %d: %v", seed, verdict)
	}
}

func TestWorkloadsKeepEveryPromise(t *testing.T) {
	none := new(0.0)
	cases := []struct {
		name  string
		nodes int
		liars *float64 // nil for the workload's own share
	}{
		{"churn", 12, none},
		{"steady", 6, none},
		{"partition", 40, none},
		{"hostile", 70, none},
	}
	for _, tc := range cases[:size(1, uint64(len(cases)))] {
		t.Run(fmt.Sprint(tc.name, tc.nodes), func(t *testing.T) {
			t.Parallel()
			w, err := workload.New(tc.name, workload.Options{Nodes: tc.nodes, Liars: tc.liars, Epoch: 10 * time.Second, Rate: 1, Seed: 1})
			if err != nil {
				t.Fatal(err)
			}
			next, stop := w.Lines()
			defer stop()
			h, err := Run(t.Context(), Options{Header: w.Header, Next: next, Seed: 1})
			if err != nil {
				t.Fatal(err)
			}
			if res := check.Run(h); res.Err() != nil {
				t.Errorf("%v\n%v", res.Err(), res.Violations)
			}
		})
	}
}
