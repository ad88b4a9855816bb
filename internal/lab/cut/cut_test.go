package cut

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"
)

// silence is how long nothing must arrive for a path to count as cut.
const silence = 300 * time.Millisecond

// addresses returns n sources in a part of 127.255/16, which no cluster uses.
func addresses(n int) (list []Source) {
	block := byte(rand.IntN(255))
	for i := range n {
		list = append(list, Source{Address: netip.AddrFrom4([4]byte{127, 255, block, byte(i + 1)})})
	}
	return list
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func echoServer(t *testing.T, at Source) netip.AddrPort {
	l := must(net.ListenTCP("tcp", &net.TCPAddr{IP: at.Address.AsSlice(), Port: int(at.FirstPort)}))
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go io.Copy(conn, conn)
		}
	}()
	return netip.AddrPortFrom(at.Address, uint16(l.Addr().(*net.TCPAddr).Port))
}

func read(conn net.Conn, within time.Duration) error {
	conn.SetReadDeadline(time.Now().Add(within))
	_, err := conn.Read(make([]byte, 1))
	return err
}

// exercise cuts a server at ips[0] off from ips[1], but not from ips[2], which
// is on its side, or ips[3], which is on none.
func exercise(t *testing.T, c Cutter, ips []Source, server netip.AddrPort) {
	var conns []net.Conn
	for _, ip := range ips[1:] {
		from := &net.TCPAddr{IP: ip.Address.AsSlice()}
		if ip.FirstPort != 0 {
			from.Port = int(ip.FirstPort) + BlockPorts - 1
		}
		conn := must((&net.Dialer{LocalAddr: from}).Dial("tcp", server.String()))
		defer conn.Close()
		conns = append(conns, conn)
	}
	for _, sides := range [][][]Source{{{ips[0]}, {}, {ips[1], ips[2]}}, {{ips[0], ips[2]}, {ips[1]}}} {
		if err := c.Cut(sides); err != nil {
			t.Fatal(err)
		}
	}
	for _, conn := range conns {
		must(conn.Write([]byte{1}))
	}
	if err := errors.Join(read(conns[1], time.Minute), read(conns[2], time.Minute)); err != nil {
		t.Errorf("a path that is not cut: %v", err)
	}
	if err := read(conns[0], silence); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("across the cut: got %v, want silence", err)
	}
	if err := errors.Join(c.Cut(nil), read(conns[0], time.Minute), c.Close()); err != nil {
		t.Errorf("after the heal: %v", err)
	}
}

func TestRelay(t *testing.T) {
	ips := addresses(4)
	route := Route{Front: netip.AddrPortFrom(ips[0].Address, 19998), Back: echoServer(t, ips[0])}
	exercise(t, must(NewRelay([]Route{route})), ips, route.Front)
}

// Without root or nftables, all that a Filter promises is to say so.
func TestFilter(t *testing.T) {
	filter, err := NewFilter()
	if err != nil {
		// The variable keeps a broken filter from passing as a missing one, and has no gain to measure. It is off because the
		// filter needs root. Set it where nftables works, as .ci/run does. See journal/lab.md.
		if os.Getenv("TALLYLAB_REQUIRE_NFTABLES") != "" {
			t.Fatal(err)
		}
		t.Logf("this machine's networks use the relay: %v", err)
		return
	}
	ips := addresses(4)
	exercise(t, filter, ips, echoServer(t, ips[0]))

	shared, first := ips[0].Address, 600+rand.IntN(300)
	for i := range ips {
		ips[i] = Source{shared, uint16((first + i) * BlockPorts)}
	}
	exercise(t, filter, ips, echoServer(t, ips[0]))
}
