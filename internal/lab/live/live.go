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
	"os"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/meeting"
	"tallyfold.org/tallyfold/internal/lab/meter"
	"tallyfold.org/tallyfold/internal/lab/play"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/warm"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/stopwatch"
)

const (
	// leadTime lets every peer's list be read before t=0.
	leadTime    = time.Second
	effortEvery = 2 * time.Second
	flushEvery  = 5 * time.Second
	// Sleeps end together, once in a grain, as a wake-up costs more than most of what follows it. The delay counts against the nodes.
	grain = 5 * time.Millisecond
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
	// Timed adds the nodes' stopwatches to the record. See stopwatch.Env for why it is off.
	Timed bool
	// Progress, if set, is told of each stage of the run.
	Progress func(stage string)
}

// Run starts a network, plays a trace on it, and stops it. Once the trace has
// begun there is a history, even along with an error. A node that dies
// unasked is an error.
func Run(ctx context.Context, o Options) (_ *history.History, err error) {
	var place *meeting.Place
	if len(o.Cluster.Hosts) > 1 {
		if place, err = openMeetings(o.Cluster); err != nil {
			return nil, err
		}
		defer place.Close()
	}
	if o.Earlier != nil {
		o.Cluster.Resume, o.Cluster.Start, o.Next = true, o.Earlier.Header.Start, readAhead(o)
	}
	o.Cluster.Vacancies, o.Cluster.HostLiars = trace.MaxNewcomers, true
	if o.Timed {
		o.Cluster.Env = append(o.Cluster.Env, stopwatch.Env+"=1")
	}
	began := time.Now()
	c, zero, err := start(ctx, o, place)
	if c != nil {
		defer func() { err = errors.Join(err, c.Close()) }()
	}
	if err != nil {
		return nil, err
	}
	if o.Progress != nil {
		o.Progress(fmt.Sprintf("ready, %.1f s before an epoch begins", time.Until(zero).Seconds()))
		if place == nil {
			o.Progress("for these committees again, give the same trace and --start " + c.Genesis().Start.UTC().Format(time.RFC3339Nano))
		}
	}
	head := play.Describe(o.Cluster.Header, c.Founded(), zero)
	head.Machine, head.Machines, head.Resumed = o.Cluster.HostIndex, len(o.Cluster.Hosts), o.Earlier != nil
	rec := history.NewRecorder(head)

	ctx, stop := context.WithCancel(ctx)
	net := newNetwork(ctx, c, zero, len(o.Cluster.Hosts) > 1)
	defer c.SetApart()()
	net.Go(net.keepPriority)
	net.Go(func() { net.sampleEffort(rec, o.Cluster.HostIndex) })
	var flushErr error
	net.Go(func() {
		for flushErr == nil && net.Sleep(flushEvery) {
			flushErr = errors.Join(rec.Flush(o.History), persist(o.History))
		}
	})
	options := play.Options{
		Next: o.Next, Header: o.Cluster.Header, Founded: c.Founded(), Signer: sig.NewNetwork(head.Network),
		Seed: o.Cluster.Header.Seed, Sparing: true, Progress: o.Progress,
	}
	if place != nil {
		options.Meet = func(topic string, note any, patience time.Duration) (meeting.Notes, error) {
			return place.Meet(ctx, topic, note, patience)
		}
	}
	if o.Earlier != nil {
		options.Resume = &play.Resumption{Earlier: o.Earlier, Restarted: began.Sub(zero), Wiped: c.Replaced()}
	}
	err = play.Run(net, rec, options)
	if place != nil {
		place.Close() // The others may be quicker to their next run.
	}
	stop()
	net.tasks.Wait()
	if o.Timed {
		err = errors.Join(err, net.readStopwatches(rec, o.Cluster.HostIndex))
	}
	return rec.History(), errors.Join(err, c.Deaths(), flushErr, rec.Flush(o.History))
}

// start starts this machine's nodes, and returns the trace's t=0, which is the start of an epoch.
// There may be a cluster to close along with an error.
func start(ctx context.Context, o Options, place *meeting.Place) (c *cluster.Cluster, zero time.Time, err error) {
	switch {
	case o.Earlier != nil:
		c, err = cluster.Start(ctx, o.Cluster)
		return c, o.Earlier.Header.Zero, err
	case place == nil:
		if c, err = cluster.Start(ctx, o.Cluster); err != nil {
			return nil, zero, err
		}
		return c, firstEpochAfter(c.Genesis(), time.Now()), nil
	case o.Cluster.Start.IsZero():
		return startTogether(ctx, o.Cluster, place)
	}
	zero = sharedZero(o.Cluster.Header.Genesis(o.Cluster.Start))
	o.Cluster.ReadyBy = zero.Add(-2 * leadTime)
	c, err = cluster.Start(ctx, o.Cluster)
	if late := leadTime - time.Until(zero); err == nil && late > 0 {
		err = fmt.Errorf("the nodes were ready %v too late for the trace; give a later start, or none", late.Round(time.Second))
	}
	return c, zero, err
}

// startTogether agrees on a start with the other machines, and on t=0 once all are ready.
func startTogether(ctx context.Context, o cluster.Options, place *meeting.Place) (*cluster.Cluster, time.Time, error) {
	there, err := gather(ctx, place, o, "there", nil)
	if err != nil {
		return nil, time.Time{}, err
	}
	o.Start = there.Now.Add(there.Offset).Truncate(time.Millisecond).UTC()
	// A run in which some link never comes up is worth having too.
	o.ReadyBy = o.Start.Add(o.Header.EpochLength() + sharedLeadTime)
	c, err := cluster.Start(ctx, o)
	ready, err := gather(ctx, place, o, "ready", err)
	return c, firstEpochAfter(o.Header.Genesis(o.Start), ready.Now), err
}

func firstEpochAfter(g *genesis.Genesis, ready time.Time) time.Time {
	return g.StartOf(g.EpochAt(ready.Add(leadTime)) + 1)
}

// network is a play.Network. It is shut down when its context ends.
type network struct {
	ctx     context.Context
	cluster *cluster.Cluster
	zero    time.Time
	shared  bool // with other machines
	nodes   []*node
	parsed  caches
	tasks   *warm.Pool
}

func newNetwork(ctx context.Context, c *cluster.Cluster, zero time.Time, shared bool) *network {
	now := time.Now() // Its monotonic reading keeps the record in order if the clock is set.
	n := &network{ctx: ctx, cluster: c, zero: now.Add(zero.Sub(now)), shared: shared, tasks: warm.NewPool(ctx.Done())}
	n.nodes = make([]*node, c.Roster().Len()+trace.MaxNewcomers)
	for peer := range c.Roster().Len() {
		if c.Local(peer) {
			n.connect(peer)
		}
	}
	return n
}

func (n *network) connect(peer int) {
	stamp := func(m history.Item) []byte { return attest(n.cluster, peer, m) }
	n.nodes[peer] = newNode(n.ctx, n.cluster.API(peer), stamp, &n.parsed)
	n.nodes[peer].peer, n.nodes[peer].host = peer, n.cluster.LiarHost(peer)
}

func (n *network) Address(peer int) string { return n.cluster.Address(peer) }

func (n *network) Join(peer int, key *sig.PrivateKey, rosters []*roster.Roster) error {
	n.connect(peer)
	return n.cluster.Join(peer, key, rosters)
}

func (n *network) Now() history.Time { return time.Since(n.zero) }

func (n *network) Sleep(d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After((n.Now() + d + grain).Truncate(grain) - n.Now()):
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
	usage := history.Usage{CPU: u.CPU, RSSBytes: int64(u.RSS), RxBytes: int64(u.Received)}
	if n.shared { // The kernel's count is not to be had.
		received := &n.nodes[peer].received
		usage.RxBytes, usage.RxAge = int64(received.total()), received.age()
	}
	return usage, u.Running
}

// sampleEffort records how busy the machine is, from t=0.
func (n *network) sampleEffort(rec *history.Recorder, machine int) {
	for at := history.Time(0); n.Sleep(at - n.Now()); at = max(at+effortEvery, n.Now()) {
		e := history.Effort{Machine: machine, At: n.Now()}
		var err error
		if e.Busy, e.All, err = meter.Machine(); err != nil {
			return // The record only explains a run, which is as good without it.
		}
		e.Honest, e.Liars = n.cluster.CPU()
		if deeds := n.cluster.Deeds(); at > 0 {
			e.Deeds = deeds
		}
		e.Lab, _, _ = meter.Process(os.Getpid())
		rec.Effort(e)
	}
}
