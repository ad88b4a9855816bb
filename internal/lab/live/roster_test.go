package live

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Two machines each make the version by themselves, and each starts one of its newcomers.
func TestARosterChangesAcrossMachines(t *testing.T) {
	t.Parallel()
	w, err := workload.New("rosters", workload.Options{Nodes: 8, Epoch: 6 * time.Second, Rate: 2, Seed: 1, Liars: new(0.0)})
	if err != nil {
		t.Fatal(err)
	}
	network := cluster.Options{Header: w.Header, Bin: clustertest.Bin(t)}
	for host, block := 1, rand.IntN(250); host <= 2; host++ {
		network.Hosts = append(network.Hosts, fmt.Sprintf("127.254.%d.%d", block, host))
	}
	h, err := history.ReadRun(playShares(t, w, network, len(network.Hosts))...)
	if err != nil {
		t.Fatal(err)
	}
	res := check.Run(h)
	if s := res.Summary; res.Err() != nil || s.RosterChanges != 2 || s.Loaded.RxKBPerS.Mean <= s.RxKBPerS.Mean {
		t.Errorf("%+v: %v %v", s, res.Violations, res.Err())
	}
	for _, newcomer := range []int{8, 9} {
		signed := func(r history.Report) bool {
			return slices.ContainsFunc(r.Body.Receipts, func(x history.Receipt) bool { return x.Member == newcomer })
		}
		if !slices.ContainsFunc(h.Reports, signed) {
			t.Errorf("peer %d has signed no receipt", newcomer)
		}
	}
}
