package sim

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// baselineBreak is a run in which liars break listing by a committee's majority.
type baselineBreak struct {
	Workload string // empty for a seed of the soak
	Nodes    int
	Seed     uint64
	Broke    string
}

func baselineBreaks(t *testing.T) (breaks []baselineBreak) {
	text, err := os.ReadFile("testdata/baseline-breaks.json")
	if err == nil {
		err = json.Unmarshal(text, &breaks)
	}
	if err != nil {
		t.Fatal(err)
	}
	return breaks
}

func (b baselineBreak) run(t *testing.T) (*history.History, error) {
	if b.Workload == "" {
		return RunSeed(t.Context(), b.Seed)
	}
	w, err := workload.New(b.Workload, workload.Options{Nodes: b.Nodes, Epoch: 10 * time.Second, Rate: 1, Seed: b.Seed})
	if err != nil {
		return nil, err
	}
	next, stop := w.Lines()
	defer stop()
	return Run(t.Context(), Options{Header: w.Header, Next: next, Seed: b.Seed})
}

// If the liars cannot break the baseline, they are too weak.
func TestLiarsBreakTheBaseline(t *testing.T) {
	breaks := baselineBreaks(t)
	for _, b := range breaks[:size(1, uint64(len(breaks)))] {
		t.Run(fmt.Sprint(b.Workload, b.Seed), func(t *testing.T) {
			t.Parallel()
			h, err := b.run(t)
			if err != nil {
				t.Fatal(err)
			}
			violations := check.Run(h).Violations
			if !slices.ContainsFunc(violations, func(v check.Violation) bool { return fmt.Sprint(v.Key) == b.Broke }) {
				t.Errorf("%q was kept; violations: %v", b.Broke, violations)
			}
		})
	}
}
