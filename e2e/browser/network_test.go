//go:build mail

package browser

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// epochSeconds keeps whatever is listed on the list until a slow machine has finished.
const epochSeconds = 300

// sideBySide lets the tests run at once, where each can have two cores.
func sideBySide(t *testing.T) {
	if runtime.NumCPU() >= 8 {
		t.Parallel()
	}
}

// network is a running cluster whose methods fail the test.
type network struct {
	*cluster.Cluster
	t *testing.T
}

// start runs a network in which an item with so many holders must be listed.
func start(t *testing.T, peers, popular int) network {
	t.Helper()
	share := float64(popular) / float64(peers)
	c, err := cluster.Start(t.Context(), cluster.Options{
		Header: trace.Header{Nodes: peers, Epoch: epochSeconds, Window: 3600, Epochs: 1, Popular: share, Rare: 0.4 * share, Schemes: []string{"stamp", "claim"}},
		Bin:    clustertest.Bin(t), Partitions: cluster.None, Start: time.Now().Truncate(time.Second),
	})
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(c.Deaths(), c.Close())) })
	clustertest.ShowLogsOnFailure(t, c.Dir())
	return network{c, t}
}

func fingerprint(i int) string {
	sum := sha256.Sum256(fmt.Append(nil, i))
	return hex.EncodeToString(sum[:])
}

// deliver gives a node the items from first to last. Like a mail queue, it tries again while the node is busy.
func (n network) deliver(node int, scheme string, first, last int) {
	n.t.Helper()
	var batch []client.Observation
	for i := first; i <= last; i++ {
		o := client.Observation{Fingerprint: fingerprint(i), Scheme: scheme}
		if raw, _ := hex.DecodeString(o.Fingerprint); scheme == "stamp" {
			o.Evidence = n.Stamp(node, raw, time.Now())
		}
		batch = append(batch, o)
	}
	for deadline := time.Now().Add(patience); ; {
		_, err := client.New(n.API(node), nil).Observe(n.t.Context(), batch, client.WaitDisk)
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != http.StatusTooManyRequests || time.Now().After(deadline) {
			must(n.t, err)
			return
		}
	}
}

// awaitCode waits until a plain request gets that answer.
func awaitCode(t *testing.T, url string, want int) {
	t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if answer, err := http.Get(url); err == nil {
			if answer.Body.Close(); answer.StatusCode == want {
				return
			}
		}
	}
	t.Fatalf("%s never answered %d", url, want)
}
