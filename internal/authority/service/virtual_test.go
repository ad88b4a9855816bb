package service

// This file lets real services run in virtual time, where no deadline depends on how busy the machine is.

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/wires"
)

// boards has a *switchboard for each test that is in virtual time.
var boards sync.Map

// inVirtualTime runs a test whose clock moves only while all of it waits. Its connections are in memory.
func inVirtualTime(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		boards.Store(t, &switchboard{lines: map[string]*line{}})
		t.Cleanup(func() { time.Sleep(remote.TransferTimeout) }) // No goroutine may be left waiting for a timer.
		test(t)
	})
}

// wired gives a context the test's connections.
func wired(ctx context.Context, t testing.TB) context.Context {
	if board, virtual := boards.Load(t); virtual {
		return wires.With(ctx, board.(*switchboard))
	}
	return ctx
}

func contextOf(t testing.TB) context.Context { return wired(t.Context(), t) }

// switchboard is a wires.StandIn.
type switchboard struct {
	mu       sync.Mutex
	lines    map[string]*line
	lastPort uint16
}

// line is a net.Listener.
type line struct {
	board   *switchboard
	address net.Addr
	calls   chan net.Conn
}

func (b *switchboard) Listen(address string) (net.Listener, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.lines[address] != nil {
		return nil, syscall.EADDRINUSE
	}
	l := &line{board: b, address: b.bind(address), calls: make(chan net.Conn, 1024)}
	b.lines[l.address.String()] = l
	return l, nil
}

// bind picks a port for an address whose port is 0.
func (b *switchboard) bind(address string) net.Addr {
	at := netip.MustParseAddrPort(address)
	if at.Port() == 0 {
		b.lastPort++
		at = netip.AddrPortFrom(at.Addr(), b.lastPort)
	}
	return net.TCPAddrFromAddrPort(at)
}

func (b *switchboard) Dial(address string) (net.Conn, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.lines[address]
	if l == nil {
		return nil, syscall.ECONNREFUSED
	}
	caller, near := net.Pipe()
	called, far := net.Pipe()
	go carry(near, far)
	go carry(far, near)
	l.calls <- callFrom{called, b.bind("127.0.0.1:0")}
	return caller, nil
}

// latency makes an exchange take time, so that a restart or another message can fall in the middle of it.
const latency = 200 * time.Microsecond

// carry buffers what it passes on, as TCP does. With a bare pipe, two ends that write at once would wait for each other.
func carry(from io.Reader, to io.WriteCloser) {
	segments := make(chan []byte, 64)
	go func() {
		defer to.Close()
		for segment := range segments {
			time.Sleep(latency)
			to.Write(segment)
		}
	}()
	defer close(segments)
	for buffer := make([]byte, 4<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		segments <- append([]byte(nil), buffer[:n]...)
	}
}

type callFrom struct {
	net.Conn
	caller net.Addr
}

func (c callFrom) RemoteAddr() net.Addr { return c.caller }

func (l *line) Addr() net.Addr { return l.address }

func (l *line) Accept() (net.Conn, error) {
	if c, open := <-l.calls; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *line) Close() error {
	l.board.mu.Lock()
	defer l.board.mu.Unlock()
	if l.board.lines[l.address.String()] != l {
		return net.ErrClosed
	}
	delete(l.board.lines, l.address.String())
	close(l.calls)
	for unanswered := range l.calls {
		unanswered.Close()
	}
	return nil
}
