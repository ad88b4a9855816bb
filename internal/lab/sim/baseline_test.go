package sim

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// baselineBreak is a run in which liars broke the baseline, which listed by a committee's majority.
type baselineBreak struct {
	Workload string // empty for a seed of workload.Basic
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
		return runBasic(t, b.Seed)
	}
	w, err := workload.New(b.Workload, workload.Options{Nodes: b.Nodes, Epoch: 10 * time.Second, Rate: 1, Seed: b.Seed})
	if err != nil {
		return nil, err
	}
	next, stop := w.Lines()
	defer stop()
	return Run(t.Context(), Options{Header: w.Header, Next: next, Seed: b.Seed})
}

func TestWhatBrokeTheBaselineKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	breaks := baselineBreaks(t)
	for _, b := range breaks[:size(1, uint64(len(breaks)))] {
		t.Run(fmt.Sprint(b.Workload, b.Seed), func(t *testing.T) {
			t.Parallel()
			h, err := b.run(t)
			if err != nil {
				t.Fatal(err)
			}
			if violations := check.Run(h).Violations; len(violations) > 0 {
				t.Errorf("this run broke %q in the baseline, and now: %v", b.Broke, violations[0])
			}
		})
	}
}
