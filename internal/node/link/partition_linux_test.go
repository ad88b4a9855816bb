package link

import (
	"fmt"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// deafen has the kernel drop all packets for n's port and links, which needs no
// privilege. heal reopens the port, and the links too if asked.
func (b *bed) deafen(n *node) (heal func(links bool)) {
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	filter := func(fd uintptr) {
		must(b, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}
	port, err := n.listener.(*net.TCPListener).SyscallConn()
	must(b, err)
	port.Control(filter)
	for _, neighbour := range n.neighbours {
		filter(uintptr(neighbour.conn.socket.fd))
	}
	return func(links bool) {
		reopen := func(fd uintptr) { must(b, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)) }
		port.Control(reopen)
		for _, neighbour := range n.neighbours {
			if neighbour.conn != nil && links {
				reopen(uintptr(neighbour.conn.socket.fd))
			}
		}
	}
}

func TestSilentPartition(t *testing.T) {
	// A quiet end never learns of the partition, and keeps the dead connection.
	for name, talkers := range map[string][]int{"both talk": {0, 1}, "lower talks": {0}, "higher talks": {1}} {
		for _, impatient := range []int{0, 1, 2} {
			t.Run(fmt.Sprintf("%s, %d on an older kernel", name, impatient), func(t *testing.T) {
				t.Parallel()
				b := &bed{T: t, impatient: impatient}
				one, two := b.pair()
				healOne, healTwo := b.deafen(one), b.deafen(two)
				for _, i := range talkers {
					b.nodes[i].Send(b.nodes[1-i].id, []byte("lost"))
				}
				for _, i := range talkers {
					waiting := b.nodes[i].neighbours[b.nodes[1-i].id]
					b.until("a reset and a dial", func() bool { return !waiting.up && waiting.dialling })
				}
				healOne(false)
				healTwo(false)
				b.awaitLink(one, two)
				b.exchange(one, two)
			})
		}
	}
}

func TestALinkOutlastsAShortCut(t *testing.T) {
	t.Parallel()
	b := &bed{T: t}
	one, two := b.pair()
	for _, c := range []*conn{one.neighbours[two.id].conn, two.neighbours[one.id].conn} {
		if ms, err := unix.GetsockoptInt(c.socket.fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS); err != nil {
			t.Skip("this kernel cannot bound TCP's waits:", err)
		} else if ms > 1000 {
			t.Errorf("TCP may wait %d ms to try again, and miss the end of a cut", ms)
		}
	}
	downs := one.downs + two.downs
	healOne, healTwo := b.deafen(one), b.deafen(two)
	one.Send(two.id, []byte("held"))
	two.Send(one.id, []byte("held"))
	cutAt := time.Now()
	b.until("the cut to end", func() bool { return time.Since(cutAt) > 2*ackTimeout })
	healOne(true)
	healTwo(true)
	b.until("what was held", func() bool { return len(one.frames[two.id]) == 1 && len(two.frames[one.id]) == 1 })
	if one.downs+two.downs != downs {
		t.Error("the link went down")
	}
}

func TestDialsComeFromTheListeningAddress(t *testing.T) {
	far, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer far.Close()
	mesh, err := Listen(Config{Address: "127.0.0.9:0"})
	must(t, err)
	defer mesh.Close()
	mesh.SetIdentity(1, keyOf(1))
	mesh.SetNeighbours([]Neighbour{at(2, far.Addr().String())})
	mesh.Poll(func(Event) {})
	c, err := far.Accept()
	must(t, err)
	defer c.Close()
	if from := c.RemoteAddr().(*net.TCPAddr).IP.String(); from != "127.0.0.9" {
		t.Errorf("the dial came from %s", from)
	}
}
