package cluster

import (
	"net/netip"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/lab/meter"
)

// trafficFresh is how long one listing of the machine's sockets serves. It lets
// a caller ask about every node for the price of one.
const trafficFresh = 250 * time.Millisecond

// Usage is what a node has cost, by the kernel's account.
type Usage struct {
	Running bool          // A paused node is running.
	CPU     time.Duration // Since the cluster started, across restarts.
	RSS     uint64        // Bytes, now.
	// Received is the bytes that its links have brought since the cluster
	// started, TLS included. What came between the last call and a link's end is
	// missed. It stays 0 on a kernel without sock_diag, and across machines.
	Received uint64
}

// Usage measures node i.
func (c *Cluster) Usage(i int) Usage {
	u := c.nodes[i].usage()
	if c.layout.hosts == 1 {
		u.Received = c.usage.received(i)
	}
	return u
}

func (n *node) usage() (u Usage) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		if cpu, rss, err := meter.Process(n.process.Pid); err == nil {
			n.process.cpu, u.RSS, u.Running = cpu, rss, true
		}
		u.CPU = n.process.cpu
	}
	u.CPU += n.spentCPU
	return u
}

type trafficMeter struct {
	mu      sync.Mutex
	traffic *meter.Traffic
	updated time.Time
}

func newTrafficMeter(l *layout) *trafficMeter {
	nodeAt := map[netip.Addr]int{}
	for i, p := range l.places {
		nodeAt[p.listen.Addr()] = i
	}
	// The relay's sockets and the API's have nodes' addresses too, but other ports.
	return &trafficMeter{traffic: meter.NewTraffic(func(local, remote netip.AddrPort) (int, bool) {
		i, known := nodeAt[local.Addr()]
		return i, known && (local == l.places[i].listen || remote.Port() == l.places[i].advertised.Port())
	})}
}

func (m *trafficMeter) received(i int) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.updated) > trafficFresh {
		_ = m.traffic.Update() // The totals stay as they were.
		m.updated = time.Now()
	}
	return m.traffic.Received(i)
}

// CPU returns the time that this machine's honest nodes have taken, and its liars.
func (c *Cluster) CPU() (honest, liars time.Duration) {
	for n := range c.localNodes {
		if n.twin == nil {
			honest += n.usage().CPU
		} else {
			liars += n.usage().CPU + n.twin.usage().CPU
		}
	}
	for _, h := range c.liarHosts {
		liars += h.program.usage().CPU
	}
	return honest, liars
}
