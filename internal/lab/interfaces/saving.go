package interfaces

// This file asks how much mail a whole network can carry. Its nodes and its relays share all the cores.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/samber/lo"

	api "tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cores"
	"tallyfold.org/tallyfold/internal/lab/meter"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/genesis"
)

const (
	// A relay hands over what it has had so often, and offers nothing twice.
	batchEvery = 100 * ms
	// settle is the time that a report has to be saved, and a campaign to be scored.
	settle = 15 * time.Second
)

// carrying is what has become of the mail so far. Each second, one report of each relay and one campaign are followed.
type carrying struct {
	network
	running                             sync.WaitGroup
	accepted, refused, followed, missed atomic.Int64

	mu     sync.Mutex
	scored []time.Duration
	// unscored counts the campaigns that enough relays had accepted.
	unscored int
}

// saving offers new fingerprints at a fixed rate, in a network with the settings of `tallyfold init`. Its rate is that of
// those which are accepted, less any that are still unsaved in the end. Its times are to score a campaign meanwhile.
func (b bench) saving(ctx context.Context) error {
	h := trace.Header{Epoch: genesis.Defaults().Epoch.Seconds(), Window: (7 * 24 * time.Hour).Seconds(), Trust: trace.DefaultTrust}
	return b.on(ctx, h, func(n network) error {
		c, pids := &carrying{network: n}, lo.Times(nodes, n.PID)
		cpu := cores.Used(pids)
		var profiled error
		c.running.Go(func() {
			if profiled = sleep(ctx, b.Hold/2); profiled == nil {
				profiled = b.profile(ctx, n, "saving")
			}
		})
		if err := c.offer(ctx, b.Offered, b.Hold); err != nil {
			return err
		}
		cpu = cores.Used(pids) - cpu
		c.running.Wait()
		saved, most := int(c.accepted.Load()), uint64(0)
		for i, node := range n.apis {
			status, err := node.Status(ctx)
			if err != nil {
				return err
			}
			_, resident, _ := meter.Process(pids[i]) // It has just answered.
			saved, most = saved-status.PendingReports, max(most, resident)
		}
		slices.Sort(c.scored)
		b.tell(Row{
			Name: fmt.Sprintf("saved by %d nodes, for %v", nodes, b.Hold), PerSecond: float64(saved) / b.Hold.Seconds(), Target: 15_000,
			CPU: cpu / time.Duration(max(1, saved)), Waits: c.scored, Refused: int(c.refused.Load()),
			Note: fmt.Sprintf("after %v, %d of %d reports were unsaved, and %d campaigns unscored; %d MiB at most", settle, c.missed.Load(), c.followed.Load(), c.unscored, most>>20),
		})
		return profiled
	})
}

func (c *carrying) offer(ctx context.Context, perSecond int, length time.Duration) error {
	const turnsASecond = int(time.Second / batchEvery)
	began := time.Now()
	for turn := range int(length / batchEvery) {
		if err := sleep(ctx, time.Until(began.Add(time.Duration(turn)*batchEvery))); err != nil {
			return err
		}
		follow := turn%turnsASecond == 0
		for relay := range nodes {
			batch := newDigests(max(1, (perSecond+nodes*turnsASecond-1)/(nodes*turnsASecond)))
			c.running.Go(func() { c.deliver(ctx, relay, batch, follow) })
		}
		if follow {
			c.running.Go(func() { c.campaign(ctx) })
		}
	}
	return nil
}

func (c *carrying) deliver(ctx context.Context, relay int, batch []digest, follow bool) {
	results, err := c.apis[relay].Observe(ctx, observationsOf(batch), api.WaitDisk)
	if err != nil {
		c.refused.Add(int64(len(batch)))
		return
	}
	c.accepted.Add(int64(lo.CountBy(results.Results, func(r api.Result) bool { return r.Error == "" })))
	if follow && sleep(ctx, settle) == nil {
		c.followed.Add(1)
		report, err := c.apis[relay].Report(ctx, batch[0].String(), "", results.Results[0].ReportEpoch)
		if err != nil || report.State != "saved" {
			c.missed.Add(1)
		}
	}
}

func (c *carrying) campaign(ctx context.Context) {
	spam, began := newDigests(1), time.Now()
	var delivering sync.WaitGroup
	var refused atomic.Bool
	for relay := range holders {
		delivering.Go(func() { refused.CompareAndSwap(false, c.observe(ctx, relay, spam) != nil) })
	}
	if delivering.Wait(); refused.Load() {
		return
	}
	scored := false
	for !scored && time.Since(began) < settle && sleep(ctx, 50*ms) == nil {
		item, err := c.apis[timed].Lookup(ctx, spam[0].String(), "")
		scored = err == nil && (item.Certified() || item.Listed())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.scored = append(c.scored, time.Since(began))
	if !scored {
		c.unscored++
	}
}
