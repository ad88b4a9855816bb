package access

import (
	"net"
	"net/netip"
	"strings"
	"testing"
)

func TestAdmits(t *testing.T) {
	networks, err := ParseNetworks([]string{"192.0.2.77/24", "198.51.100.7", "fe80::/64"})
	if err != nil {
		t.Fatal(err)
	}
	for addr, want := range map[string]bool{
		"127.3.0.1": true, "::1": true, "192.0.2.1": true, "::ffff:192.0.2.1": true, "198.51.100.7": true, "fe80::1%eth0": true,
		"192.0.3.1": false, "198.51.100.8": false, "2001:db8::1": false, "0.0.0.0": false,
	} {
		if got := networks.Admits(netip.MustParseAddr(addr)); got != want {
			t.Errorf("Admits(%s) = %v", addr, got)
		}
	}
	if networks.Admits(netip.Addr{}) {
		t.Error("an unknown address was admitted")
	}
}

func TestGuard(t *testing.T) {
	for _, tc := range []struct{ address, allow, refusal string }{
		{"127.0.0.1:53", "", ""},
		{"[::1]:53", "", ""},
		{"localhost:53", "", ""},
		{":53", "192.0.2.0/24", ""},
		{":53", "", "allow_from"},
		{"0.0.0.0:53", "", "allow_from"},
		{"localhost.example.org:53", "", "allow_from"},
		{":53", "mx.example.org", "not an address"},
		{":53", "::ffff:192.0.2.0/120", "not an address"},
		{"53", "", "host and port"},
	} {
		_, err := Guard(tc.address, strings.Fields(tc.allow))
		if (err == nil) != (tc.refusal == "") || err != nil && !strings.Contains(err.Error(), tc.refusal) {
			t.Errorf("Guard(%q, %q) = %v; want %q", tc.address, tc.allow, err, tc.refusal)
		}
	}
}

// caller is a connection that only has an address.
type caller struct {
	net.Conn
	from   string
	closed bool
}

func (c *caller) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.from))
}

func (c *caller) Close() error { c.closed = true; return nil }

type queue struct {
	net.Listener
	callers []*caller
}

func (q *queue) Accept() (net.Conn, error) {
	next := q.callers[0]
	q.callers = q.callers[1:]
	return next, nil
}

func TestListenerHangsUpOnStrangers(t *testing.T) {
	stranger, friend := &caller{from: "198.51.100.1:9"}, &caller{from: "192.0.2.1:9"}
	l := Networks{netip.MustParsePrefix("192.0.2.0/24")}.Listener(&queue{callers: []*caller{stranger, friend}})
	if conn, _ := l.Accept(); conn != friend || friend.closed || !stranger.closed {
		t.Errorf("accepted %+v, and the stranger is %+v", conn, stranger)
	}
}
