// Package sim plays a trace on a simulated clock, network and disks.
//
// The peers are the real peer.Machine on the real log, the liars are the real
// liars, and package play records the history as it does for real processes.
// One thing happens at a time, and all chance comes from one seed: the same
// trace and seed give the same history, on any machine.
//
// A node is charged CPU time for what it does, from the list in prices.go. Under
// trace.Limits that work takes simulated time, as do syncs and bytes, so a node
// with too much to do ticks late and answers late. Without limits it takes none.
package sim

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/gateways"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/play"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

const (
	startLimit = time.Minute // for a new network to become current
	leadTime   = time.Second // lets every peer's list be read before t=0
)

// Options says what to simulate.
type Options struct {
	Header trace.Header
	// Next returns the trace's lines, and then io.EOF.
	Next func() (trace.Line, error)
	// Seed decides the keys, the weather and everything else that is left to chance.
	Seed uint64
	// Mishaps adds a few faults that traces cannot spell: one-way cuts, wrong
	// clocks, and disks that fail, fill up, are damaged or are old.
	// What they catch was not measured apart. They are off so that a run has only its trace's faults.
	// Turn them on to look for bugs, as the soak does. See journal/simulator.md.
	Mishaps bool
	// Calm replaces the weather with that of processes on one machine.
	// It has no gain to measure, and is off because weather finds more bugs.
	// Turn it on to compare with real processes, as journal/limits.md does.
	Calm bool
	// Sites replaces it with that of three sites, with a round trip of 100 ms and 1% loss between them. It has no gain to measure,
	// and is off because drawn weather varies more. Turn it on to compare with runs across machines: see journal/three-sites.md.
	Sites bool
	// Starve causes the overload that the header declares. Meanwhile each honest
	// node has a third of the CPU that it has used on average since t=0.
	// That shows how a network recovers: 100 nodes listed 0.3 items a second meanwhile, of about 20. It is off because
	// an overload excuses promises. Turn it on to test recovery. See journal/limits.md.
	Starve bool
	// Pursue and Revisit are as in play.Options.
	Pursue  func(history.Report) bool
	Revisit bool
	// Progress, if set, is told of each stage of the run.
	Progress func(stage string)
	// Overhear, if set, is shown each frame as it is sent, and the trace's time. It must not keep the frame.
	Overhear func(at time.Duration, from, to roster.ID, frame []byte)
	// Ticked, if set, is shown each honest peer's list after each of its ticks.
	Ticked func(at time.Duration, id roster.ID, l *list.List)
}

// Run simulates a trace. Once the trace has begun there is a history, even
// along with an error. A panic in a peer is an error, and so is an item that is never listed, or twice: see check.Owed.
func Run(ctx context.Context, o Options) (*history.History, error) {
	w, err := newWorld(o)
	if err != nil {
		return nil, err
	}
	w.overhear, w.ticked = o.Overhear, o.Ticked
	h, err := w.run(ctx, o)
	if err != nil {
		return h, err
	}
	owed := check.Account(h)
	if o.Progress != nil {
		o.Progress(owed.String())
	}
	return h, owed.Err()
}

func (w *world) run(ctx context.Context, o Options) (*history.History, error) {
	done := false
	w.Go(func() {
		w.fail(w.play(o))
		done = true
	})
	w.runUntil(func() bool { return done || w.err != nil || ctx.Err() != nil })
	w.fail(context.Cause(ctx))

	// The history is taken first, since stopping makes the open requests fail.
	var h *history.History
	if w.record != nil {
		h = w.record.History()
	}
	err := w.err
	for w.stopped = true; w.due.len() > 0; {
		w.runUntil(func() bool { return false })
	}
	w.endIdleTasks()
	return h, err
}

func (w *world) runUntil(enough func() bool) {
	defer func() {
		if cause := recover(); cause != nil {
			w.fail(fmt.Errorf("panic at t=%.1f: %v\n%s", w.Now().Seconds(), cause, debug.Stack()))
		}
	}()
	for w.due.len() > 0 && !enough() {
		w.step()
	}
}

func (o Options) checkStarving() error {
	switch h := o.Header; {
	case !o.Starve:
	case h.Overload == nil || h.Overload.From == 0:
		return errors.New("to starve nodes, declare an overload that begins after t=0: their needs are measured until then")
	case h.PerMachine > 1 || h.Limits != trace.Limits{}:
		return errors.New("nodes that are starved can neither share machines nor have other limits")
	}
	return nil
}

func newWorld(o Options) (*world, error) {
	h := o.Header
	if err := h.Validate(); err != nil {
		return nil, err
	}
	if err := o.checkStarving(); err != nil {
		return nil, err
	}
	keys := rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "tallylab sim %d", o.Seed)))
	signatures := newSignatures()
	founded, err := founding.NewWith(signatures, keys, h.Genesis(dawn), h.Sizes(), h.Nodes, nil)
	if err != nil {
		return nil, err
	}
	w := &world{
		random: rand.New(rand.NewPCG(o.Seed, 1)), founded: founded, signatures: signatures,
		layouts: map[uint64]*overlay.Layout{}, limits: h.Limits,
	}
	w.signer = sig.NewNetworkWith(founded.Genesis.ID(), signatures)
	w.gateways = gateways.New(w.signer, founded.TicketSecret, founded.Sources...)
	for i := range h.Nodes {
		w.nodes = append(w.nodes, &node{world: w, id: roster.ID(i), disk: memfs.New()})
	}
	for _, i := range h.Liars {
		w.nodes[i].liar = true
	}
	w.buildMachines(h.PerMachine)
	w.gatherLiars()
	if o.Calm {
		w.weather = calm
	} else if o.Sites {
		w.weather = threeSites
	} else {
		w.drawWeather()
	}
	for _, n := range w.nodes {
		w.sites = append(w.sites, n.site)
	}
	return w, nil
}

// play starts the network, and plays the trace from the next epoch after every peer is current.
func (w *world) play(o Options) error {
	for _, n := range w.nodes {
		if err := n.start(); err != nil {
			return err
		}
		n.keepTicking()
	}
	if err := w.awaitCurrent(w.nodes); err != nil {
		return err
	}
	g := w.founded.Genesis
	zero := g.StartOf(g.EpochAt(w.wall().Add(leadTime)) + 1)
	w.zero = zero.Sub(dawn)
	w.record = history.NewRecorder(play.Describe(o.Header, w.founded, zero))
	w.after(-w.Now(), func() { w.limitAll(o.Header.Limits) })
	if o.Starve {
		w.Go(func() { w.starve(o.Header.Overload.Bounds()) })
	}
	if o.Mishaps {
		w.planMishaps(o.Header.Length())
	}
	return play.Run(w, w.record, play.Options{
		Next: o.Next, Header: o.Header, Founded: w.founded, Signer: w.signer, Seed: o.Seed,
		Pursue: o.Pursue, Revisit: o.Revisit, Progress: o.Progress,
	})
}

func (w *world) awaitCurrent(nodes []*node) error {
	for _, n := range nodes {
		why := func() string { return n.process.machine.Standing().Stale(n.process.now()) }
		for why() != "" {
			if w.now > startLimit || !w.Sleep(peer.TickEvery) {
				return fmt.Errorf("peer %d is still stale %v after the network started: %s", n.id, startLimit, why())
			}
		}
	}
	return nil
}
