// Package cluster runs a Tallyfold network as real processes, on Linux, and
// does to them what a trace asks: crashes, pauses, partitions and attacks.
//
// No node outlives the process that started it, even one that gets SIGKILL.
// Any number of clusters can run on a machine at once. A Cluster's methods are
// safe for concurrent use.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cut"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

// Options describes a network.
type Options struct {
	// Header gives the size, the parameters, the liars, and the seed of every key.
	Header trace.Header
	// Dir receives the nodes' folders and logs. If it is empty, they go to a
	// temporary folder that Close removes.
	Dir string
	// Bin holds tallyfold and tallylab. If it is empty, they are beside this program.
	Bin string
	// Partitions says how they are imposed.
	Partitions Partitions
	// Start is when epoch 1 begins. If it is zero, an epoch begins soon after
	// the nodes should be ready. The same Header and Start give the same roster,
	// and so the same committees, unless another cluster has its addresses.
	Start time.Time
	// CaughtUp has Start wait until each node has also caught up with its committee, as /v1/ready asks.
	// The first question about a count then has an answer; that gain was not measured. It is off because it lengthens the start.
	// Turn it on for a network that others will use at once, as `tallylab up` does. No journal entry weighs it.
	CaughtUp bool
	// HostLiars runs many liars in each process, if that may take their share of the machine. They then cost about a quarter less.
	// It is off because they have no API and no PID. Turn it on to play a trace, as `tallylab run` does. See journal/hosted-liars.md.
	HostLiars bool
	// Vacancies is how many places are kept for nodes that Join, as far as there is room.
	Vacancies int
	// Distrusts are the parties whose word alone makes no item popular. `tallyfold init` names all, and the lab none.
	Distrusts genesis.Trust
	// Configure, if set, adds to each node's settings.
	Configure func(*home.Config)
	// Env adds to each node's environment, and overrides what the lab would choose.
	Env []string

	// Hosts lists the IPv4 addresses of the machines, if the network spans
	// several. Each is given the same Header, Start and Hosts, and runs the
	// nodes whose number leaves HostIndex when divided by their count.
	Hosts     []string
	HostIndex int
	// Resume starts the nodes that an earlier cluster, with these same Options,
	// left in Dir, or with empty disks if it has none. Start then does not wait until they are ready.
	// That keeps a run going after a power cut, and has no gain to measure. It is off because a new run must not
	// inherit folders. Turn it on when a machine of a run comes back. See journal/many-machines.md.
	Resume bool
	// ReadyBy, if set, ends the wait for nodes that are stale or lack links, with
	// no error: the machines at the other ends may have been lost.
	ReadyBy time.Time
}

// Cluster is a running network, or this machine's share of one.
type Cluster struct {
	*Stamper
	options Options
	dir     string
	env     []string
	founded *founding.Network
	layout  *layout
	nodes   []*node // By number; nil for another machine's.
	den     *den
	usage   *trafficMeter

	liarHosts []liarHost
	// replaced is set if the cluster is resumed, and its folders are gone.
	replaced bool

	cutMu  sync.Mutex
	cutter cut.Cutter

	closeOnce sync.Once
	cleanups  []func() error // Close runs them in reverse.
}

// Start founds a network and starts its nodes. It returns when each has all of
// its links and is not stale. The context bounds only that wait.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c := &Cluster{options: o, env: o.Env}
	if err := c.start(ctx, o); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, o Options) error {
	if err := o.Header.Validate(); err != nil {
		return err
	}
	bin, err := findPrograms(o.Bin)
	if err != nil {
		return err
	}
	if err := c.makeDir(o.Dir, o.Resume); err != nil {
		return err
	}
	if o.Start.IsZero() && len(o.Hosts) > 1 {
		return errors.New("a network across machines needs a start time, the same on each")
	} else if o.Start.IsZero() {
		o.Start = time.Now().Add(StartOffset(o.Header, 1)).Truncate(time.Millisecond)
	}
	if err := c.wire(o); err != nil {
		return err
	}
	if err := c.found(o); err != nil {
		return err
	}
	if err := c.launch(ctx, o.Header, bin); err != nil || o.Resume {
		return err
	}
	return c.awaitReady(ctx, o)
}

func (c *Cluster) makeDir(dir string, resume bool) (err error) {
	if dir == "" {
		if dir, err = os.MkdirTemp("", "tallylab-"); err != nil {
			return err
		}
		c.onClose(func() error { return os.RemoveAll(dir) })
	}
	if c.dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	used, _ := filepath.Glob(filepath.Join(c.dir, "node-*", "genesis.json"))
	if c.replaced = resume && len(used) == 0; len(used) > 0 && !resume {
		return fmt.Errorf("%s already holds a network; remove it, or choose another folder", dir)
	}
	return os.MkdirAll(filepath.Join(c.dir, logFolder), 0o755)
}

// Genesis returns the network's parameters.
func (c *Cluster) Genesis() *genesis.Genesis { return c.genesis }

// Roster returns the first roster, in which node i has id i.
func (c *Cluster) Roster() *roster.Roster { return c.founded.Roster }

// Founded returns the network with all of its secrets.
func (c *Cluster) Founded() *founding.Network { return c.founded }

// Dir returns the folder that holds the nodes' folders and logs.
func (c *Cluster) Dir() string { return c.dir }

// Replaced says whether the cluster was resumed without its folders, so that its nodes have empty disks.
func (c *Cluster) Replaced() bool { return c.replaced }

// Local reports whether node i runs on this machine. The methods that take a
// node's number are for those that do.
func (c *Cluster) Local(i int) bool { return c.layout.local(i) }

// API returns the URL of node i's HTTP API.
func (c *Cluster) API(i int) string { return "http://" + c.layout.places[i].api.String() }

// PID returns the process id of node i.
func (c *Cluster) PID(i int) int { return c.nodes[i].pid() }

// Deaths describes each time that a node ended without being told to, with the
// end of its log. It returns nil if none did.
func (c *Cluster) Deaths() error {
	var all []error
	for n := range c.programs {
		all = append(all, n.deathsSoFar()...)
	}
	const shown = 3
	if len(all) > shown {
		all = append(all[:shown], fmt.Errorf("and %d more deaths", len(all)-shown))
	}
	return errors.Join(all...)
}

// Close kills the nodes, waits until they are gone, and ends any partition.
func (c *Cluster) Close() (err error) {
	c.closeOnce.Do(func() {
		for i := len(c.cleanups) - 1; i >= 0; i-- {
			err = errors.Join(err, c.cleanups[i]())
		}
	})
	return err
}

func (c *Cluster) onClose(cleanup func() error) { c.cleanups = append(c.cleanups, cleanup) }

func (c *Cluster) localNodes(yield func(*node) bool) {
	for _, n := range c.nodes {
		if n != nil && !n.vacant.Load() && !yield(n) {
			return
		}
	}
}
