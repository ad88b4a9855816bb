package live

import (
	"bytes"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// TestRun keeps the player in this process, where the race detector sees it.
// It does without partitions, as a large network must when the lab is not root.
func TestRun(t *testing.T) {
	t.Parallel()
	w, err := workload.New("churn", workload.Options{Nodes: 8, Epoch: 8 * time.Second, Epochs: 1, Seed: 1, Liars: new(0.0)})
	if err != nil {
		t.Fatal(err)
	}
	next, stop := w.Lines()
	defer stop()
	var file bytes.Buffer
	network := cluster.Options{Header: w.Header, Bin: clustertest.Bin(t), Partitions: cluster.None}
	if _, err := Run(t.Context(), Options{Cluster: network, Next: next, History: &file}); err != nil {
		t.Fatal(err)
	}
	h, err := history.Read(&file)
	if err != nil {
		t.Fatal(err)
	}
	if res := check.Run(h); res.Err() != nil {
		t.Errorf("%v\n%v", res.Err(), res.Violations)
	}
}
