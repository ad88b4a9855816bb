package link

import (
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
	for name, talkers := range map[string][]int{"both talk": {0, 1}, "lower talks": {0}, "higher talks": {1}, "neither talks": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := &bed{T: t}
			one, two := b.pair()
			healOne, healTwo := b.deafen(one), b.deafen(two)
			for _, i := range talkers {
				b.nodes[i].Send(b.nodes[1-i].id, []byte("lost"))
			}
			for i, n := range b.nodes {
				waiting := n.neighbours[b.nodes[1-i].id]
				b.until("a reset and a dial", func() bool { return !waiting.up && waiting.dialling })
			}
			healOne(false)
			healTwo(false)
			b.awaitLink(one, two)
			b.exchange(one, two)
		})
	}
}

// Whatever a cut's length, and wherever it ends in TCP's waits, a frame comes or its link goes down.
func TestACutLosesNothingSilently(t *testing.T) {
	for _, length := range []time.Duration{silenceTimeout / 6, silenceTimeout / 2, silenceTimeout} {
		t.Run(length.String(), func(t *testing.T) {
			t.Parallel()
			b := &bed{T: t}
			one, two := b.pair()
			downs := one.downs
			healOne, healTwo := b.deafen(one), b.deafen(two)
			one.Send(two.id, []byte("held"))
			b.pass(length)
			healOne(true)
			healTwo(true)
			b.until("the frame, or the link's end", func() bool { return len(two.frames[one.id]) == 1 || one.downs > downs })
			b.awaitLink(one, two)
		})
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
