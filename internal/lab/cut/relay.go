package cut

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
)

// relayBufferBytes is held for each direction of each connection.
const relayBufferBytes = 16 << 10

// Route sends what arrives at Front on to Back. Both have the node's address.
type Route struct{ Front, Back netip.AddrPort }

// Relay stands in front of every node, and stalls the connections that cross a
// partition. It needs no privilege, but copies all traffic and holds two
// descriptors for each link, so it suits small networks.
//
// Unlike lost packets, it lets a TCP handshake finish; nothing follows it.
type Relay struct {
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu      sync.RWMutex
	side    map[netip.Addr]int
	changed chan struct{} // Closed and replaced by each Cut.
}

// NewRelay listens at the front of each route.
func NewRelay(routes []Route) (*Relay, error) {
	r := &Relay{changed: make(chan struct{})}
	r.ctx, r.stop = context.WithCancel(context.Background())
	for _, route := range routes {
		front, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(route.Front))
		if err != nil {
			r.Close()
			return nil, fmt.Errorf("starting the relay: %w", err)
		}
		context.AfterFunc(r.ctx, func() { front.Close() })
		r.workers.Go(func() { r.accept(front, route.Back) })
	}
	return r, nil
}

// Cut implements Cutter, for nodes that have whole addresses.
func (r *Relay) Cut(sides [][]Source) error {
	side := map[netip.Addr]int{}
	for i, sources := range sides {
		for _, source := range sources {
			side[source.Address] = i
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.changed)
	r.side, r.changed = side, make(chan struct{})
	return nil
}

// Close implements Cutter.
func (r *Relay) Close() error {
	r.stop()
	r.workers.Wait()
	return nil
}

func (r *Relay) accept(front *net.TCPListener, back netip.AddrPort) {
	for r.ctx.Err() == nil {
		if caller, err := front.AcceptTCP(); err == nil {
			r.workers.Go(func() { r.connect(caller, back) })
		}
	}
}

func (r *Relay) connect(caller net.Conn, back netip.AddrPort) {
	defer caller.Close()
	from := caller.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	passable := func() bool { return r.awaitPath(from, back.Addr()) }
	if !passable() {
		return
	}
	// The callee must see the caller's address, as it would without us.
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}
	callee, err := dialer.DialContext(r.ctx, "tcp", back.String())
	if err != nil {
		return
	}
	hangUp := func() {
		caller.Close()
		callee.Close()
	}
	defer context.AfterFunc(r.ctx, hangUp)()
	r.workers.Go(func() {
		forward(caller, callee, passable)
		hangUp()
	})
	forward(callee, caller, passable)
	hangUp()
}

// forward copies until either end fails. News of that waits for a path too.
func forward(to, from net.Conn, passable func() bool) {
	buffer := make([]byte, relayBufferBytes)
	for {
		n, err := from.Read(buffer)
		if !passable() || err != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			passable()
			return
		}
	}
}

// awaitPath waits until no partition separates a from b. It returns false if
// the relay closes first.
func (r *Relay) awaitPath(a, b netip.Addr) bool {
	for {
		r.mu.RLock()
		sideA, placedA := r.side[a]
		sideB, placedB := r.side[b]
		changed := r.changed
		r.mu.RUnlock()
		if !placedA || !placedB || sideA == sideB {
			return true
		}
		select {
		case <-changed:
		case <-r.ctx.Done():
			return false
		}
	}
}
