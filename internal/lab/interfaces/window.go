package interfaces

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

// windowReports is what an earlier release's window could hold.
const windowReports = 1_420_000

// fullWindow has all relays report until the window has many reports, lets their epochs close, and restarts a node.
func (b bench) fullWindow(ctx context.Context) error {
	const epoch = 10 * time.Second
	return b.on(ctx, trace.Header{Epoch: epoch.Seconds(), Window: time.Hour.Seconds()}, func(n network) error {
		var filling sync.WaitGroup
		var taken atomic.Int64
		for relay := range nodes {
			filling.Go(func() {
				const batch = 200
				for taken.Load() < windowReports && sleep(ctx, 200*ms) == nil {
					if n.observe(ctx, relay, newDigests(batch)) == nil {
						taken.Add(batch)
					}
				}
			})
		}
		filling.Wait()
		err := sleep(ctx, 7*epoch)
		for i := 0; i < 3 && err == nil; i++ {
			err = b.restart(ctx, n, fmt.Sprint(taken.Load(), " reports in the window"), func() error { return nil })
		}
		return err
	})
}
