// Package squatter is a stranger who attacks a node's port for links. It opens
// connections and keeps them open, and opens another for each that is closed.
// It refuses any target that is not on loopback.
package squatter

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

// redialAfter holds a stranger to ten connections a second for each that it tries to keep.
const redialAfter = 100 * time.Millisecond

// Siege says how a port is attacked.
type Siege struct {
	// Connections is how many are kept open.
	Connections int
	// From returns the address that the nth comes from.
	From func(n int) netip.Addr
	// Opening returns all that the nth says.
	Opening func(n int) []byte
}

// Lay returns once every connection has been tried, and keeps the siege up until lift is called.
func (s Siege) Lay(target netip.AddrPort) (lift func(), err error) {
	if !target.Addr().IsLoopback() {
		return nil, fmt.Errorf("%v is not on loopback", target)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running, tried sync.WaitGroup
	tried.Add(s.Connections)
	for n := range s.Connections {
		done := sync.OnceFunc(tried.Done)
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(redialAfter) {
				s.hold(ctx, n, target, done)
			}
		})
	}
	tried.Wait()
	return func() { cancel(); running.Wait() }, nil
}

// hold keeps one connection until either end closes it.
func (s Siege) hold(ctx context.Context, n int, target netip.AddrPort, tried func()) {
	c, err := new(net.Dialer).DialTCP(ctx, "tcp", netip.AddrPortFrom(s.From(n), 0), target)
	if tried(); err != nil {
		return
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if _, err := c.Write(s.Opening(n)); err == nil {
		_, _ = io.Copy(io.Discard, c) // However it ends, another follows.
	}
}

// Crowd gives each connection a loopback address of its own, which takes Linux.
func Crowd(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, byte(1 + n/250), byte(1 + n%250)})
}
