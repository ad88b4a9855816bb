// Package live plays a trace on real processes: it puts a cluster, the wall
// clock and HTTP behind package play's Network.
//
// The lab competes for the processor with the nodes that it measures, so it
// keeps its connections open and parses each entry of the list only once.
package live

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/play"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/genesis"
)

const (
	// leadTime lets every peer's list be read before t=0.
	leadTime = time.Second
	// sharedLeadTime is how long after genesis the machines of one network have
	// to be ready. They cannot ask each other.
	sharedLeadTime = 15 * time.Second
	flushEvery     = 5 * time.Second
)

// Options says where to play a trace, and where its record goes.
type Options struct {
	Cluster cluster.Options
	// Next returns the trace's lines, and then io.EOF.
	Next func() (trace.Line, error)
	// History receives the record as it grows.
	History io.Writer
	// Earlier, if set, is this machine's history of a run that died. That run is resumed.
	Earlier *history.History
	// Progress, if set, is told of each stage of the run.
	Progress func(stage string)
}

// Run starts a network, plays a trace on it, and stops it. Once the trace has
// begun there is a history, even along with an error. A node that dies
// unasked is an error.
func Run(ctx context.Context, o Options) (_ *history.History, err error) {
	if o.Earlier != nil {
		o.Cluster.Resume, o.Next = true, readAhead(o)
	}
	if len(o.Cluster.Hosts) > 1 {
		o.Cluster.ReadyBy = sharedZero(o.Cluster.Header.Genesis(o.Cluster.Start)).Add(-2 * leadTime)
	}
	began := time.Now()
	c, err := cluster.Start(ctx, o.Cluster)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	zero, err := firstInstant(c, o)
	if err != nil {
		return nil, err
	}
	head := play.Describe(o.Cluster.Header, c.Founded(), zero)
	head.Machine, head.Machines, head.Resumed = o.Cluster.HostIndex, len(o.Cluster.Hosts), o.Earlier != nil
	rec := history.NewRecorder(head)

	ctx, stop := context.WithCancel(ctx)
	net := newNetwork(ctx, c, zero, len(o.Cluster.Hosts) > 1)
	net.Go(net.keepPriority)
	var flushErr error
	net.Go(func() {
		for flushErr == nil && net.Sleep(flushEvery) {
			flushErr = errors.Join(rec.Flush(o.History), persist(o.History))
		}
	})
	options := play.Options{Next: o.Next, Genesis: c.Genesis(), Roster: c.Roster(), Seed: o.Cluster.Header.Seed, Sparing: true, Progress: o.Progress}
	if o.Cluster.HostIndex > 0 {
		options.AuditOver = func() bool { return firstHostGone(c.Roster(), len(o.Cluster.Hosts)) }
	}
	if o.Earlier != nil {
		options.Resume = &play.Resumption{Earlier: o.Earlier, Restarted: began.Sub(zero)}
	}
	err = play.Run(net, rec, options)
	stop()
	net.tasks.Wait()
	return rec.History(), errors.Join(err, c.Deaths(), flushErr, rec.Flush(o.History))
}

// firstInstant returns the trace's t=0, which is the start of an epoch.
func firstInstant(c *cluster.Cluster, o Options) (time.Time, error) {
	if o.Earlier != nil {
		return o.Earlier.Header.Zero, nil
	}
	g, ready := c.Genesis(), time.Now().Add(leadTime)
	if len(o.Cluster.Hosts) <= 1 {
		return g.StartOf(g.EpochAt(ready) + 1), nil
	}
	zero := sharedZero(g)
	if late := ready.Sub(zero); late > 0 {
		return zero, fmt.Errorf("the nodes were ready %v too late for the trace; give a later start", late.Round(time.Second))
	}
	return zero, nil
}

// sharedZero is the t=0 on which the machines of one network agree without asking each other.
func sharedZero(g *genesis.Genesis) time.Time {
	return g.StartOf(g.EpochAt(g.Start.Add(sharedLeadTime)) + 1)
}

// network is a play.Network. It is shut down when its context ends.
type network struct {
	ctx     context.Context
	cluster *cluster.Cluster
	zero    time.Time
	shared  bool // with other machines
	nodes   []*node
	tasks   sync.WaitGroup
}

func newNetwork(ctx context.Context, c *cluster.Cluster, zero time.Time, shared bool) *network {
	now := time.Now() // Its monotonic reading keeps the record in order if the clock is set.
	n := &network{ctx: ctx, cluster: c, zero: now.Add(zero.Sub(now)), shared: shared, nodes: make([]*node, c.Roster().Len())}
	entries := new(entryCache)
	for peer := range n.nodes {
		if c.Local(peer) {
			n.nodes[peer] = newNode(ctx, c.API(peer), func(m history.Item) []byte { return attest(c, peer, m) }, entries)
		}
	}
	return n
}

func (n *network) Now() history.Time { return time.Since(n.zero) }

func (n *network) Sleep(d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-n.ctx.Done():
		}
	}
	return n.ctx.Err() == nil
}

func (n *network) Go(task func()) { n.tasks.Go(task) }

func (n *network) Node(peer int) play.Node {
	if n.nodes[peer] == nil {
		return nil
	}
	return n.nodes[peer]
}

func (n *network) Attack(line trace.Line) error { return n.cluster.Attack(line) }

// Fault strikes all of a line's peers at once.
func (n *network) Fault(line trace.Line) error {
	c := n.cluster
	switch line.Fault {
	case trace.Partition:
		return c.Partition(line.Sides)
	case trace.Heal:
		return c.Heal()
	case trace.Limit:
		return errors.New("only the simulator can limit a node's hardware; play this trace with `tallylab sim`")
	}
	strike := map[string]func(int) error{
		trace.Kill: c.Kill, trace.Restart: c.Restart, trace.Wipe: c.Wipe, trace.Pause: c.Pause, trace.Resume: c.Resume,
	}[line.Fault]
	errs := make([]error, len(line.Peers))
	var all sync.WaitGroup
	for i, peer := range line.Peers {
		all.Go(func() { errs[i] = strike(peer) })
	}
	all.Wait()
	return errors.Join(errs...)
}

func (n *network) Usage(peer int) (history.Usage, bool) {
	u := n.cluster.Usage(peer)
	if n.shared { // The kernel's count is not to be had.
		u.Received = n.nodes[peer].received.total()
	}
	return history.Usage{CPU: u.CPU, RSSBytes: int64(u.RSS), RxBytes: int64(u.Received)}, u.Running
}
