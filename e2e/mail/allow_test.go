//go:build mail

package mail

import (
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func TestANodesAllowListOverridesTheNetwork(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	fingerprint := strings.Repeat("5a", 20)
	for i := range threshold {
		_, err := n.client(i).Observe(t.Context(), []client.Observation{{Fingerprint: fingerprint}}, client.WaitDisk)
		must(t, err)
	}
	n.awaitStatus(5, "claim", fingerprint, client.Popular)
	n.allow(5, "fingerprint "+fingerprint)
	n.awaitStatus(5, "claim", fingerprint, client.NotPopular)
	n.awaitStatus(6, "claim", fingerprint, client.Popular)
	eventually(t, func() error {
		output, err := run(t, "", "tallyfold", "check", "--dir", n.nodeDir(5), fingerprint)
		if err == nil && !strings.Contains(output, "allow list") {
			err = fmt.Errorf("tallyfold check gives no reason:\n%s", output)
		}
		return err
	})
}
