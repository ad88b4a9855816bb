package access

import (
	"net"
	"os"
	"testing"

	"github.com/samber/lo"
)

func connected(t testing.TB, address string) (client, server net.Conn) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		t.Skip(err)
	}
	defer l.Close()
	client, server = lo.Must(net.Dial("tcp", l.Addr().String())), lo.Must(l.Accept())
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func TestTheKernelNamesAConnectionsUserUntilItIsClosed(t *testing.T) {
	for name, address := range map[string]string{"IPv4": "127.0.0.1:0", "IPv6": "[::1]:0", "both": ":0"} {
		for _, linger := range []int{-1, 0} { // With 0 it is reset, and leaves no trace.
			t.Run(name, func(t *testing.T) {
				client, server := connected(t, address)
				if uid, err := socketOwner(addressOf(server.RemoteAddr()), addressOf(server.LocalAddr())); err != nil || int(uid) != os.Geteuid() {
					t.Errorf("it is %d's: %v", uid, err)
				}
				lo.Must0(client.(*net.TCPConn).SetLinger(linger))
				client.Close()
				if gone := (Networks{}).accountAt(server); gone.MayOperate() == nil || gone.MayCount() != nil {
					t.Errorf("once closed it is %+v", gone)
				}
			})
		}
	}
}

func BenchmarkAccountAt(b *testing.B) {
	_, server := connected(b, "127.0.0.1:0")
	for b.Loop() {
		Networks{}.accountAt(server)
	}
}

// between has only the addresses of a connection that is gone.
type between struct {
	net.Conn
	from, to net.IP
}

func (c between) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.from, Port: 1} }
func (c between) LocalAddr() net.Addr  { return &net.TCPAddr{IP: c.to, Port: 2} }

func TestAClosedConnectionPassesForAnotherMachinesOnlyByItsAddress(t *testing.T) {
	elsewhere := net.IPv4(192, 0, 2, 77)
	for _, own := range lo.Must(net.InterfaceAddrs()) {
		if from := own.(*net.IPNet).IP; (Networks{}).accountAt(between{from: from, to: elsewhere}).MayOperate() == nil {
			t.Errorf("%s is taken for another machine", from)
		}
	}
	if err := (Networks{}).accountAt(between{from: elsewhere, to: elsewhere.Mask(net.CIDRMask(30, 32))}).MayOperate(); err != nil {
		t.Error(err)
	}
}
