// Package demo shows a spam campaign being flagged, live, on real nodes: as a
// story in the terminal, and in a browser, which can also attack the network.
//
// It sees the network as a mail relay would, through each node's HTTP API, and
// the story fails if the campaign is not flagged everywhere or the
// newsletter is anywhere.
package demo

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

const (
	epoch     = 20 * time.Second
	mailLasts = 30 * 24 * time.Hour

	frameEvery    = 100 * time.Millisecond
	campaignStart = 3 * time.Second
	campaignLasts = 18 * time.Second                        // Within an epoch, so that one count takes in all of it.
	patience      = campaignStart + campaignLasts + 2*epoch // Promise 1 allows two epochs.
)

// Options describes a demonstration.
type Options struct {
	Nodes  int
	Bin    string // As in cluster.Options.
	Out    io.Writer
	Live   bool   // Out is a terminal, on which a panel can be redrawn.
	Listen string // The live view's address, on loopback. If it is empty, a free port is taken.
	// Stay keeps the network running after the story, until the context ends.
	// Otherwise it runs for only as long as a browser shows it.
	Stay bool
}

// Run plays the demonstration, and leaves no process or file behind.
func Run(ctx context.Context, o Options) (err error) {
	third := 1.0 / 3
	mail, err := workload.New("steady", workload.Options{
		Nodes: o.Nodes, Epoch: epoch, Epochs: int(mailLasts / epoch), Seed: rand.Uint64(), Liars: &third,
		Scheme: "claim", Window: time.Hour, Trust: trace.DefaultTrust,
	})
	if err != nil {
		return err
	}
	browsers, err := listen(o.Listen)
	if err != nil {
		return err
	}
	defer browsers.Close()

	out := &screen{out: o.Out, live: o.Live}
	out.say("%s\n", out.paint(bold, "Tallyfold: mail relays that find bulk spam together, without trusting each other"))
	out.say("Starting %d nodes, each a process with its own key, log and TLS links...", o.Nodes)
	began := time.Now()
	c, err := cluster.Start(ctx, cluster.Options{Header: mail.Header, Bin: o.Bin})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(c.Deaths(), err, c.Close()) }()

	ctx, stop := context.WithCancel(ctx)
	s := newStage(ctx, c, mail.Header)
	defer s.tasks.Wait()
	defer stop()
	s.tasks.Go(func() { s.play(ctx, mail) })
	s.tasks.Go(s.watch)
	v := newView(s, browsers)
	s.tasks.Go(v.serve)

	out.say("Ready in %.1f s. Each relay now gets ordinary mail, %d messages a second on average.", time.Since(began).Seconds(), workload.DefaultRate)
	out.say("Watch them live, and take the controls, at %s\n", out.paint(bold, v.url()))
	out.say("As in any new network, the evidence is claims: each relay's own word. A third of the relays")
	out.say("may lie, so a message is flagged as popular only once %d of them claim it.\n", s.threshold)
	out.say("The thresholds are raised for so small a network: a message is counted for certain")
	out.say("once %.0f%% of the relays have it, not 0.5%%.\n", 100*mail.Header.Popular)

	if err := (&story{stage: s, screen: out}).tell(v.untouched); v.touched() {
		out.say("The browser has taken over, so the story ends here.")
	} else if err != nil {
		return err
	}
	return linger(ctx, v, out, o.Stay)
}

// linger leaves the network to whoever is at the live view.
func linger(ctx context.Context, v *view, out *screen, stay bool) error {
	if stay || v.watched() {
		out.say("\nThe network runs on. Start a campaign, turn a third into liars, or cut it in two:\n\n  %s\n\nCtrl-C stops it.", out.paint(bold, v.url()))
	}
	for stay || v.watched() {
		if err := sleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return err
		}
	}
	out.say("\nStopping the nodes; `bin/tallylab demo --stay` keeps them for the live view. Next, with a third of them lying:\n")
	out.say("  bin/tallylab trace hostile --nodes 36 | bin/tallylab run -")
	return nil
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
