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

// One end has not yet noticed the silence, and keeps the dead connection. The other's new one must replace it.
func TestARedialReplacesADeadConnection(t *testing.T) {
	for name, keeps := range map[string]int{"lower keeps it": 0, "higher keeps it": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := &bed{T: t}
			one, two := b.pair()
			keeper, dialler := b.nodes[keeps], b.nodes[1-keeps]
			healOne, healTwo := b.deafen(one), b.deafen(two)
			b.poll(keeper) // It reads what had already come.
			dead := keeper.neighbours[dialler.id].conn
			dead.heardAt = time.Now().Add(10 * patience)
			dialler.Send(keeper.id, []byte("lost"))
			waiting := dialler.neighbours[keeper.id]
			b.until("a reset and a dial", func() bool { return !waiting.up && waiting.dialling })
			if keeper.neighbours[dialler.id].conn != dead {
				t.Fatal("the other end has not kept its connection")
			}
			healOne(false)
			healTwo(false)
			b.awaitLink(one, two)
			b.exchange(one, two)
		})
	}
}

// Whatever a cut's length, and wherever it ends in TCP's waits, a frame comes or its link goes down.
// The shortest cut must leave the link up.
func TestACutLosesNothingSilently(t *testing.T) {
	const shortest = silenceTimeout / 6
	for _, length := range []time.Duration{shortest, silenceTimeout / 2, silenceTimeout} {
		t.Run(length.String(), func(t *testing.T) {
			t.Parallel()
			b := &bed{T: t}
			one, two := b.pair()
			downsOfOne, downsOfTwo := one.downs, two.downs
			healOne, healTwo := b.deafen(one), b.deafen(two)
			one.Send(two.id, []byte("held"))
			two.Send(one.id, []byte("held"))
			b.pass(length)
			healOne(true)
			healTwo(true)
			b.until("the first frame, or the link's end", func() bool { return len(two.frames[one.id]) == 1 || one.downs > downsOfOne })
			b.until("the second frame, or the link's end", func() bool { return len(one.frames[two.id]) == 1 || two.downs > downsOfTwo })
			b.awaitLink(one, two)
			b.exchange(one, two)
			if length == shortest && one.downs+two.downs > downsOfOne+downsOfTwo {
				t.Error("the link went down")
			}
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
