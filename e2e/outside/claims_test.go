package outside

import (
	"errors"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// This is TestMailIsKeptByANodeWithNoEpoch with claims. It passes at 2365766, and guards
// against a fix of K3 that has a node refuse claims until it has compared its clock.
func TestClaimsAreKeptByANodeWithNoEpoch(t *testing.T) {
	t.Parallel()
	const message, peers, epoch = "too early", 12, time.Minute
	h := trace.Header{Nodes: peers, Epoch: epoch.Seconds(), Epochs: 1, Popular: popularAt / float64(peers), Rare: 2 / float64(peers), Schemes: []string{"claim"}}
	c, err := cluster.Start(t.Context(), cluster.Options{Header: h, Bin: clustertest.Bin(t)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(c.Deaths(), c.Close()); err != nil {
			t.Error(err)
		}
	})
	n := newNetwork(t, c.Dir(), epoch)
	for i := range peers {
		n.apis = append(n.apis, c.API(i))
	}

	holders := span(0, popularAt)
	n.must(each(n.all(), c.Kill))
	n.must(each(holders, c.Restart))
	n.must(within(patience, holders, n.takesWithoutAnEpoch(message)))
	n.must(each(n.all(), c.Restart))
	n.must(within(patience, n.all(), n.lists(fingerprintOf(message))))
}
