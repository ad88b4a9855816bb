//go:build mail

package mail

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
)

// A node checks 64 stamps together. The last of these comes alone, with the true signature of the one before.
func TestAFalseStampInABatchFailsOnlyItself(t *testing.T) {
	t.Parallel()
	n := start(t, "stamp")
	stamper, _, err := cluster.OpenStamper(n.Dir())
	must(t, err)
	var batch []client.Observation
	for i, key := range randomKeys(4*64 + 1) {
		raw, _ := hex.DecodeString(key)
		batch = append(batch, client.Observation{Fingerprint: key, Evidence: stamper.Stamp(map[int]int{70: 1}[i], raw, time.Now())})
	}
	batch[3].Evidence = batch[3].Evidence[:10]
	batch[130].Evidence[len(batch[130].Evidence)-20]++
	batch[256].Evidence = batch[255].Evidence
	answer, err := n.client(0).Observe(t.Context(), batch, client.WaitDisk)
	must(t, err)
	var refused []int
	for i, r := range answer.Results {
		if r.Error != "" {
			refused = append(refused, i)
		}
	}
	if !slices.Equal(refused, []int{3, 70, 130, 256}) {
		t.Errorf("it refused %v", refused)
	}
}
