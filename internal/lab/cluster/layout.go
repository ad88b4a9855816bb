package cluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"

	"tallyfold.org/tallyfold/internal/lab/cut"
)

// Ports lie below 16384, where some machines start picking them for outgoing connections.
const (
	leasePort = 9999
	firstPort = 10000
	portRange = 6000
	perHost   = portRange / cut.BlockPorts // nodes, in a network across machines
)

// maxLocalNodes is what a lease has addresses for.
const maxLocalNodes = 250 * 250

// place is where a node can be reached.
type place struct {
	advertised netip.AddrPort // In the roster. It differs from listen behind the relay.
	listen     netip.AddrPort
	api        netip.AddrPort
	source     cut.Source // It has listen.
}

// dialPorts returns the rest of a node's block of ports, if it has one.
func (p place) dialPorts() []uint16 {
	if p.source.FirstPort == 0 {
		return nil
	}
	return []uint16{p.source.FirstPort + 1, p.source.FirstPort + cut.BlockPorts - 1}
}

// layout gives each node its place.
type layout struct {
	places           []place
	hosts, hostIndex int
}

func (l *layout) local(i int) bool { return i >= 0 && i < len(l.places) && i%l.hosts == l.hostIndex }

// A lease is one 127.x.0.0/16, ours while we listen on its last address. The
// kernel ends the lease when we end, so there is nothing to clean up.
type lease struct {
	io.Closer
	block byte
}

func takeLease(random *rand.Rand) (lease, error) {
	var err error
	for _, n := range random.Perm(250) {
		block := byte(2 + n) // 127.0 and 127.1 are often in use.
		var l net.Listener
		if l, err = net.Listen("tcp4", fmt.Sprintf("127.%d.255.254:%d", block, leasePort)); err == nil {
			return lease{l, block}, nil
		}
	}
	return lease{}, fmt.Errorf("no block of 127.0.0.0/8 is free; the lab needs all of it on loopback, as Linux has: %w", err)
}

func (l lease) address(i int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, l.block, byte(i / 250), byte(i%250 + 1)})
}

// onLoopback gives each node an address of its own. That tells the packet
// filter who is speaking, and gives each node a full range of ports to dial from.
func onLoopback(l lease, nodes int, relayed bool, random *rand.Rand) *layout {
	// A node that somebody restarted by hand can outlive an earlier lease of
	// this block. It is unlikely to have these ports too.
	port := uint16(firstPort + 3*random.IntN(portRange/3))
	places := make([]place, nodes)
	for i := range places {
		at := func(offset uint16) netip.AddrPort { return netip.AddrPortFrom(l.address(i), port+offset) }
		places[i] = place{advertised: at(0), listen: at(0), api: at(1), source: cut.Source{Address: l.address(i)}}
		if relayed {
			places[i].listen = at(2)
		}
	}
	return &layout{places: places, hosts: 1}
}

// onHosts deals the nodes out to the machines. Only the APIs stay on loopback.
// The nodes of a machine share its address, so their ports tell the packet filter who is speaking.
func onHosts(l lease, nodes int, hosts []string, hostIndex int) (*layout, error) {
	if hostIndex < 0 || hostIndex >= len(hosts) {
		return nil, fmt.Errorf("the host index is %d; it must be from 0 to %d", hostIndex, len(hosts)-1)
	}
	if nodes > perHost*len(hosts) {
		return nil, fmt.Errorf("a machine has ports for %d nodes; add machines", perHost)
	}
	places := make([]place, nodes)
	for i := range places {
		host, err := netip.ParseAddr(hosts[i%len(hosts)])
		if err != nil || !host.Is4() {
			return nil, errors.Join(fmt.Errorf("host %q is not an IPv4 address", hosts[i%len(hosts)]), err)
		}
		at := netip.AddrPortFrom(host, uint16(firstPort+i/len(hosts)*cut.BlockPorts))
		places[i] = place{advertised: at, listen: at, api: netip.AddrPortFrom(l.address(i), firstPort+portRange)}
		places[i].source = cut.Source{Address: host, FirstPort: at.Port()}
	}
	return &layout{places: places, hosts: len(hosts), hostIndex: hostIndex}, nil
}
