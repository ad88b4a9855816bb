//go:build mail

package mail

import (
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/genesis"
)

// checkNewDigests has many filters check new mail until enough says so, and returns the digests whose answer was a plain OK.
func checkNewDigests(t *testing.T, address string, enough func() bool) (kept []string) {
	var mu sync.Mutex
	var filters sync.WaitGroup
	for range 64 {
		conn, err := net.Dial("udp", address)
		must(t, err)
		defer conn.Close()
		filters.Go(func() {
			for thread, answer := 1024, make([]byte, 512); !enough(); thread++ {
				digest := fmt.Sprintf("%x", rand.Text()[:20])
				fmt.Fprintf(conn, "Op: check\nOp-Digest: %s\nThread: %d\nPV: 2.1\n\n", digest, thread)
				conn.SetReadDeadline(time.Now().Add(5 * time.Second))
				n, _ := conn.Read(answer)
				if strings.HasPrefix(string(answer[:n]), fmt.Sprintf("Code: 200\nDiag: OK\nPV: 2.1\nThread: %d\n", thread)) {
					mu.Lock()
					kept = append(kept, digest)
					mu.Unlock()
				}
				time.Sleep(10 * time.Millisecond) // Six times the node's rate is enough.
			}
		})
	}
	filters.Wait()
	return kept
}

func TestChecksBeyondTheRateAreCountedThoughTheNodeIsKilled(t *testing.T) { // Not in parallel: the checks must outrun the node.
	h := header("claim")
	h.Epoch = genesis.Defaults().Epoch.Seconds()
	n := startWithPortsAnd(t, h)
	killed := make(chan struct{})
	var status client.Status
	go func() {
		defer close(killed)
		for by := time.Now().Add(patience); status.Counters["port_sightings_backlogged"] < 3000 && time.Now().Before(by); time.Sleep(50 * time.Millisecond) {
			status, _ = n.client(0).Status(t.Context())
		}
		if err := n.Kill(0); err != nil {
			t.Error(err)
		}
	}()
	kept := checkNewDigests(t, n.settings(0).Pyzor.Listen, func() bool {
		select {
		case <-killed:
			return true
		default:
			return false
		}
	})
	warns := func(s client.Status) bool {
		return slices.ContainsFunc(s.Warnings, func(w client.Trouble) bool { return w.Topic == "backlog" })
	}
	if !warns(status) {
		t.Fatalf("after %d checks it warns of %+v: %v", len(kept), status.Warnings, status.Counters)
	}

	must(t, n.Restart(0))
	t.Logf("%d checks were answered, and at least %d of those from the backlog", len(kept), status.Counters["port_sightings_backlogged"])
	eventually(t, func() error {
		now, err := n.client(0).Status(t.Context())
		if err != nil || warns(now) || now.Counters["port_sightings"] == 0 {
			return fmt.Errorf("it warns of %+v (%v)", now.Warnings, err)
		}
		return nil
	})
	lost := lo.Filter(kept, func(digest string, _ int) bool {
		_, err := n.client(0).Report(t.Context(), digest, "claim", 0)
		return err != nil
	})
	if len(lost) > 0 {
		t.Errorf("%d of %d checks have no report, such as %s", len(lost), len(kept), lost[0])
	}
}
