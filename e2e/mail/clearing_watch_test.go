//go:build mail

package mail

// This file has what the tests of clearing share.

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/client"
)

// clear runs `tallyfold clear` at node i, again while that is stale.
func (n network) clear(i int, args ...string) (output string) {
	n.t.Helper()
	eventually(n.t, func() (err error) {
		output, err = run(n.t, "", "tallyfold", slices.Concat([]string{"clear", "--dir", n.nodeDir(i)}, args)...)
		if err != nil && !strings.Contains(output, "(503 ") {
			n.t.Fatalf("clear %v: %v\n%s", args, err, output)
		}
		return err
	})
	return output
}

// follower starts one, and returns its API's address.
func (n network) follower() string {
	api := freeAddress(n.t)
	startDaemon(n.t, "tallyfold", "follow", "--dir", filepath.Join(n.t.TempDir(), "follower"), "--api", api, fmt.Sprintf("%x@%s", n.Genesis().ID(), n.Address(0)))
	return api
}

func (n network) apis(nodes int) (apis []string) {
	for i := range nodes {
		apis = append(apis, n.API(i))
	}
	return apis
}

// awaitCleared waits until every node is current and says so of a key, and returns how long that took.
func (n network) awaitCleared(key string, want bool, apis ...string) time.Duration {
	n.t.Helper()
	began := time.Now()
	for _, api := range apis {
		eventually(n.t, func() error {
			got, err := client.New(api, nil).Clearing(n.t.Context(), key)
			if err == nil && (got.Stale || got.Cleared != want) {
				err = fmt.Errorf("%s says %+v, and is stale: %v", api, got.Clearing, got.Stale)
			}
			return err
		})
	}
	return time.Since(began).Round(time.Millisecond)
}

// holdTo gives each node a hundred sightings a second, and keeps asking it about a key. Until
// stop is called, every answer about that key must be stale, or say that it is cleared as wanted.
func (n network) holdTo(key string, want bool, apis ...string) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var asking sync.WaitGroup
	var checked atomic.Int64
	for _, api := range apis {
		asking.Go(func() {
			for node := client.New(api, nil); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				var mail []client.Observation
				for range 10 {
					mail = append(mail, client.Observation{Fingerprint: fmt.Sprintf("%x", rand.Text())})
				}
				_, _ = node.Observe(ctx, mail, client.WaitNone) // The node may be down.
			}
		})
		asking.Go(func() {
			for node := client.New(api, nil); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				got, err := node.Lookup(ctx, key, "")
				if err != nil || got.Status == client.Stale {
					continue
				}
				if checked.Add(1); got.Cleared != want {
					n.t.Errorf("%s says %+v", api, got)
					return
				}
			}
		})
	}
	n.t.Cleanup(asking.Wait)
	return func() {
		cancel()
		asking.Wait()
		if n.t.Logf("%d answers were checked", checked.Load()); checked.Load() == 0 {
			n.t.Fail()
		}
	}
}
