package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
)

// Each scenario is the arguments of `tallylab trace`, less the size.
var scenarios = []struct{ name, workload string }{
	{"restarts and empty disks in mid-epoch", "churn --liars 0 --epoch 10s --epochs 3"},
	{"kills, pauses, wipes and partitions", "hostile --liars 0 --epoch 10s"},
	{"a third silent, and more peers down", "silent --epoch 10s --epochs 3"},
	{"a third lying in every way, and every fault", "hostile --epoch 10s"},
}

// coresPerNetwork is about twice what the largest network uses.
const coresPerNetwork = 6

// TestScenarios goes through tallylab's command line, as a tool outside the repository would.
func TestScenarios(t *testing.T) {
	cores, played := clustertest.MachineCores(), scenarios
	nodes, rate := min(48, 22+cores), min(14, 2*cores)
	if testing.Short() {
		nodes, rate, played = 12, 2, scenarios[:1]
	}
	tallylab := filepath.Join(clustertest.Bin(t), "tallylab")
	turns := make(chan struct{}, max(1, runtime.NumCPU()/coresPerNetwork))
	for _, tc := range played {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			turns <- struct{}{}
			defer func() { <-turns }()

			workload := fmt.Sprintf("trace %s --nodes %d --rate %d", tc.workload, nodes, rate)
			t.Logf("tallylab %s | tallylab run -", workload)
			trace, out := run(t, tallylab, nil, strings.Fields(workload)...), t.ArtifactDir()
			dir := t.TempDir()
			clustertest.ShowLogsOnFailure(t, dir)
			played := summary(t, run(t, tallylab, trace, "run", "-", "--out", out, "--dir", dir))
			t.Logf("%+v", played)
			if played.Nodes != nodes || played.Audits == 0 {
				t.Errorf("the summary has %d of %d nodes, and %d audits", played.Nodes, nodes, played.Audits)
			}
			if again := summary(t, run(t, tallylab, nil, "check", filepath.Join(out, "history"))); !reflect.DeepEqual(again, played) {
				t.Errorf("the saved history gives\n%+v\nbut the run gave\n%+v", again, played)
			}
		})
	}
}

// run returns a program's standard output, and ends the test unless it exits 0.
func run(t *testing.T, program string, input []byte, args ...string) []byte {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaints
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("tallylab %s: %v\n%s%s", args[0], err, output, &complaints)
	}
	return output
}

// summary reads the last line of a command's output.
func summary(t *testing.T, output []byte) (s check.Summary) {
	t.Helper()
	output = bytes.TrimSpace(output)
	if err := json.Unmarshal(output[bytes.LastIndexByte(output, '\n')+1:], &s); err != nil {
		t.Fatalf("the last line is not a summary: %v\n%s", err, output)
	}
	return s
}
