package cluster

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/node/home"
)

// folderWriters is how many folders are written at once. Each waits on syncs.
const folderWriters = 32

// found makes the network's keys and writes the folders of the local nodes.
// The keys come from the seed, so that machines agree on them, and are not secret.
func (c *Cluster) found(o Options) error {
	h := o.Header
	random := rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "tallylab keys %d", h.Seed)))
	g := h.Genesis(o.Start)
	g.TrustOnly(g.Trusted() &^ o.Distrusts)
	w, err := founding.New(random, g, h.Sizes(), h.Nodes, c.Address)
	if err != nil {
		return err
	}
	c.Stamper, c.founded = newStamper(w.Genesis, w.TicketSecret, w.Sources...), w
	if o.Resume && !c.replaced {
		return c.reconfigure(o)
	}

	errs := make([]error, folderWriters)
	var writers sync.WaitGroup
	for first := range errs {
		writers.Go(func() {
			for i := first; i < h.Nodes && errs[first] == nil; i += folderWriters {
				if c.Local(i) {
					errs[first] = c.foundNode(i, w, i)
				}
			}
		})
	}
	writers.Wait()
	return cmp.Or(cmp.Or(errs...), home.FoundSigners(c.dir, w))
}

// foundNode writes node i's folder, with one of w's keys. On a new disk that key is as if from a backup: it has been used.
func (c *Cluster) foundNode(i int, w *founding.Network, key int) error {
	dir := home.NodeDir(c.dir, i)
	if err := home.FoundNode(dir, w, key, c.config(c.options, i)); err != nil || !c.replaced {
		return err
	}
	return (&home.Home{Dir: dir}).MarkUsed()
}

func (c *Cluster) config(o Options, i int) home.Config {
	p := c.layout.places[i]
	config := home.Config{Listen: p.listen.String(), DialPorts: p.dialPorts(), API: p.api.String()}
	if o.Configure != nil {
		o.Configure(&config)
	}
	return config
}

// reconfigure moves the APIs of an earlier cluster's nodes to this one's lease.
func (c *Cluster) reconfigure(o Options) error {
	for i := range o.Header.Nodes {
		if !c.Local(i) {
			continue
		}
		if err := home.WriteConfig(home.NodeDir(c.dir, i), c.config(o, i)); err != nil {
			return fmt.Errorf("%w; resume with the folder and the flags of the run that died", err)
		}
	}
	return nil
}

// StartOffset returns when epoch 1 should begin, from now, for a network on so many machines like this
// one. It backdates the network, so that the nodes come up near the end of epoch 1. A trace begins on
// a boundary, and would otherwise wait a whole epoch.
func StartOffset(h trace.Header, machines int) time.Duration {
	const (
		linkingHere, linkingAcross = 4 * time.Second, 7 * time.Second // the second allows for lost packets
		coreTimePerNode            = 500 * time.Millisecond           // to start one
		coreTimePerMember          = 4 * time.Millisecond             // to make its keys, which every machine does
	)
	coreTime := time.Duration(h.Nodes) * (coreTimePerNode/time.Duration(machines) + coreTimePerMember)
	startup := linkingHere + coreTime/time.Duration(runtime.NumCPU())
	if machines > 1 {
		startup += linkingAcross - linkingHere
	}
	return min(0, startup-h.EpochLength())
}
