package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"tallyfold.org/tallyfold/internal/lab/cut"
)

// Partitions is a way of imposing them.
type Partitions int

// The ways. A network across machines cannot have Relay.
const (
	Auto   Partitions = iota // Filter if we may; else Relay, if the network is small; else None.
	Filter                   // nftables, which takes root.
	Relay                    // All links pass through this process.
	None                     // Partition returns an error.
)

// maxRelayNodes keeps the relay within about 8,500 descriptors.
const maxRelayNodes = 128

// wire decides where the nodes listen, and what can come between them.
func (c *Cluster) wire(o Options) error {
	nodes := o.Header.Nodes
	if nodes > maxLocalNodes {
		return fmt.Errorf("the lab has addresses for %d nodes, not %d", maxLocalNodes, nodes)
	}
	// The roster's seed depends on the addresses, so a run that is played again needs the same ones.
	random := rand.New(rand.NewPCG(o.Header.Seed, uint64(o.Start.UnixNano())))
	lease, err := takeLease(random)
	if err != nil {
		return err
	}
	c.onClose(lease.Close)
	if o.Partitions == Auto || o.Partitions == Filter {
		filter, err := cut.NewFilter()
		if err == nil {
			filter.Here = func(s cut.Source) bool { return len(o.Hosts) == 0 || s.Address.String() == o.Hosts[o.HostIndex] }
			c.useCutter(filter)
		} else if o.Partitions == Filter {
			return fmt.Errorf("%w; run as root with nftables installed, or use the relay", err)
		}
	}
	upTo := func(room int) int { return max(nodes, min(nodes+o.Vacancies, room)) }
	if len(o.Hosts) > 0 {
		c.layout, err = onHosts(lease, upTo(perHost*len(o.Hosts)), o.Hosts, o.HostIndex)
		return err
	}
	relayed := o.Partitions == Relay || o.Partitions == Auto && c.cutter == nil && nodes <= maxRelayNodes
	if !relayed {
		c.layout = onLoopback(lease, upTo(maxLocalNodes), false, random)
		return nil
	}
	c.layout = onLoopback(lease, upTo(maxRelayNodes), true, random)
	return c.startRelay()
}

func (c *Cluster) startRelay() error {
	var routes []cut.Route
	for _, p := range c.layout.places {
		routes = append(routes, cut.Route{Front: p.advertised, Back: p.listen})
	}
	relay, err := cut.NewRelay(routes)
	if err == nil {
		c.useCutter(relay)
	}
	return err
}

func (c *Cluster) useCutter(cutter cut.Cutter) {
	c.cutter = cutter
	c.onClose(func() error {
		c.cutMu.Lock()
		defer c.cutMu.Unlock()
		c.cutter = nil
		return cutter.Close()
	})
}

// Partition makes nodes on different sides lose each other's packets, silently,
// in place of any earlier partition. Clients, and nodes on no side, reach all.
// In a network across machines, each must be told.
func (c *Cluster) Partition(sides [][]int) error {
	sources := make([][]cut.Source, len(sides))
	for s, side := range sides {
		for _, i := range side {
			if i < 0 || i >= len(c.layout.places) {
				return fmt.Errorf("there is no node %d", i)
			}
			sources[s] = append(sources[s], c.layout.places[i].source)
		}
	}
	c.cutMu.Lock()
	defer c.cutMu.Unlock()
	switch {
	case c.cutter != nil:
		err := c.cutter.Cut(sources)
		for _, h := range c.liarHosts {
			err = errors.Join(err, h.Cut(sides))
		}
		return err
	case len(sides) == 0:
		return nil
	case c.layout.hosts > 1:
		return errors.New("a network that spans machines cannot be partitioned without root and nftables on each")
	}
	return fmt.Errorf("this network cannot be partitioned; run as root with nftables installed, or use at most %d nodes", maxRelayNodes)
}

// Heal ends the partition, if there is one.
func (c *Cluster) Heal() error { return c.Partition(nil) }
