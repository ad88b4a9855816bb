// Package demo shows a spam campaign being flagged, live, on real nodes.
//
// It sees the network as a mail relay would, through each node's HTTP API, and
// fails if the campaign is not flagged everywhere or the newsletter is anywhere.
package demo

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

const (
	epoch = 20 * time.Second

	frameEvery    = 100 * time.Millisecond
	campaignStart = 3 * time.Second
	campaignLasts = 18 * time.Second                        // Within an epoch, so that one count takes in all of it.
	patience      = campaignStart + campaignLasts + 2*epoch // Promise 1 allows two epochs.
)

// Options describes a demonstration.
type Options struct {
	Nodes int
	Bin   string // As in cluster.Options.
	Out   io.Writer
	Live  bool // Out is a terminal, on which a panel can be redrawn.
}

// Run plays the demonstration, and leaves no process or file behind.
func Run(ctx context.Context, o Options) (err error) {
	mail, err := workload.New("steady", workload.Options{Nodes: o.Nodes, Epoch: epoch, Epochs: int(patience/epoch) + 1, Seed: rand.Uint64()})
	if err != nil {
		return err
	}
	out := &screen{out: o.Out, live: o.Live}
	out.say("%s\n", out.paint(bold, "Tallyfold: mail relays that find bulk spam together, without trusting each other"))
	out.say("Starting %d nodes, each a process with its own key, log and TLS links...", o.Nodes)
	began := time.Now()
	c, err := cluster.Start(ctx, cluster.Options{Header: mail.Header, Bin: o.Bin, Partitions: cluster.None})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(c.Deaths(), err, c.Close()) }()

	threshold := c.Genesis().Threshold(o.Nodes)
	out.say("Ready in %.1f s. Each relay now gets ordinary mail, %d messages a second on average.\n", time.Since(began).Seconds(), workload.DefaultRate)
	out.say("The thresholds are raised for so small a network: popular means %.0f%% of the relays,", 100*mail.Header.Popular)
	out.say("not 0.5%%. A listing takes %d holders, as it does among 1,000 relays.\n", threshold)

	relays := newRelays(c, o.Nodes)
	ctx, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	background.Go(func() { relays.play(ctx, mail) })
	return newStory(relays, out, threshold).tell(ctx)
}

// sleepUntil returns early, with an error, if the context ends.
func sleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-time.After(time.Until(t)):
		return nil
	case <-ctx.Done():
		return fmt.Errorf("stopped: %w", context.Cause(ctx))
	}
}
