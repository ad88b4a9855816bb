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
	t.Parallel()
	seeds := []uint64{0, 1, 2, 3, 4, 5, 6, 7}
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

// regressions are seeds of workload.Basic that broke a promise under the first protocol. They no longer meet
// those accidents. journal/bugs/old-seeds-guarded-nothing.md names the tests that set each up.
var regressions = []struct {
	seed uint64
	what string
}{
	{56, "a slow clock and an empty disk took the epoch back; a fast one at a start kept the peer out after it was put right"},
	{102783, "a peer that heard one minority and then another took them for a majority"},
	{109106, "the same, when a partition gave way to a kill"},
	{105651, "no honest path brought a committee's votes, and the list stopped"},
	{105039, "no honest path brought four holders' reports to the item's committee"},
	{103001, "slow liars in a partition made a peer wait 8 s for one of them after the heal"},
	{111324, "a holder lost its disk after a liar swallowed its report"},
}

func TestFixedSeedsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	Soak(t.Context(), 1, size(2, 48), RunSeed, func(seed uint64, h *history.History, err error) { judge(t, seed, h, err) }, func(uint64) {})
}

func runBasic(t *testing.T, seed uint64) (*history.History, error) {
	w := workload.Basic(seed)
	next, stop := w.Lines()
	defer stop()
	return Run(t.Context(), Options{Header: w.Header, Next: next, Seed: seed, Mishaps: true})
}

func needNoViolation(t *testing.T, h *history.History, err error) {
	t.Helper()
	if err == nil {
		err = firstViolation(check.Run(h))
	}
	if err != nil {
		t.Error(err)
	}
}

func TestRegressions(t *testing.T) {
	t.Parallel()
	for _, tc := range regressions[:size(1, uint64(len(regressions)))] {
		t.Run(tc.what, func(t *testing.T) {
			t.Parallel()
			h, err := runBasic(t, tc.seed)
			needNoViolation(t, h, err)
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
	t.Parallel()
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
		{"cunning", 130, nil},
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
