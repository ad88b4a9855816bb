package link

import (
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// patience is not a claim about speed: it only ends a test that hangs.
const patience = time.Minute

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func keyOf(id roster.ID) *sig.PrivateKey {
	key, _ := sig.Generate(rand.NewChaCha8([32]byte{byte(id), byte(id >> 8)}))
	return key
}

// A node is a mesh and what its events have told it.
type node struct {
	*Mesh
	id     roster.ID
	paused bool
	up     map[roster.ID]bool
	downs  int
	frames map[roster.ID][]string
}

// A bed polls its nodes from the test's goroutine, and checks the order of their events.
type bed struct {
	*testing.T
	nodes []*node
}

func (b *bed) start(id roster.ID) *node {
	mesh, err := Listen(Config{Address: "127.0.0.1:0", Files: func(io.Writer) error { return nil }})
	must(b, err)
	b.Cleanup(func() { mesh.Close() })
	mesh.SetIdentity(id, keyOf(id))
	n := &node{Mesh: mesh, id: id, up: map[roster.ID]bool{}, frames: map[roster.ID][]string{}}
	b.nodes = append(b.nodes, n)
	return n
}

// at names a neighbour; with no address it can only dial in.
func at(id roster.ID, addresses ...string) Neighbour {
	return Neighbour{ID: id, Keys: []sig.PublicKey{keyOf(id).Public()}, Addresses: addresses}
}

func (n *node) entry() Neighbour { return at(n.id, n.Addr().String()) }

func (n *node) knows(neighbours ...Neighbour) *node { n.SetNeighbours(neighbours); return n }

// pair returns peers 1 and 2, linked. Only 1 dials, for if both did at once, one
// connection would later give way to the other, and a test would see the link fall.
func (b *bed) pair() (*node, *node) {
	one, two := b.start(1), b.start(2)
	one.knows(two.entry())
	two.knows(at(one.id))
	b.awaitLink(one, two)
	return one, two.knows(one.entry())
}

func (b *bed) poll(n *node) {
	wentDown := map[roster.ID]bool{}
	n.Poll(func(e Event) {
		if n.up[e.Peer] == (e.Kind == Up) || wentDown[e.Peer] {
			b.Fatalf("peer %d got event %d from %d out of order", n.id, e.Kind, e.Peer)
		}
		n.up[e.Peer], wentDown[e.Peer] = e.Kind != Down, e.Kind == Down
		switch e.Kind {
		case Down:
			n.downs++
		case Frame:
			n.frames[e.Peer] = append(n.frames[e.Peer], string(e.Frame))
		}
	})
}

func (b *bed) until(what string, done func() bool) {
	b.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		for _, n := range b.nodes {
			if time.Now().After(deadline) {
				b.Fatalf("still waiting for %s; peer %d has %+v", what, n.id, n.Stats())
			}
			if !n.paused {
				b.poll(n)
			}
		}
	}
}

// pass polls for so long.
func (b *bed) pass(d time.Duration) {
	began := time.Now()
	b.until("time to pass", func() bool { return time.Since(began) >= d })
}

// awaitLink waits until x and y are up on one connection, and no other is on its way.
func (b *bed) awaitLink(x, y *node) {
	b.Helper()
	settled := func(n *node, other roster.ID) bool {
		return n.up[other] && n.neighbours[other].up && !n.neighbours[other].dialling && n.neighbours[other].challenger == nil
	}
	b.until("a link", func() bool {
		return settled(x, y.id) && settled(y, x.id) && x.neighbours[y.id].conn.outgoing != y.neighbours[x.id].conn.outgoing
	})
}

func (b *bed) awaitDrops(n *node, why reason, count uint64) {
	b.Helper()
	b.until("drops for "+why.Error(), func() bool { return n.Stats().Drops[why.Error()] >= count })
}

// exchange checks that a frame gets from x to y, and one back.
func (b *bed) exchange(x, y *node) {
	b.Helper()
	clear(x.frames)
	clear(y.frames)
	x.Send(y.id, []byte("there"))
	y.Send(x.id, []byte("back"))
	b.until("an exchange", func() bool { return len(x.frames[y.id]) == 1 && len(y.frames[x.id]) == 1 })
}

func clientConfig(target *node, id roster.ID) *tls.Config {
	return &tls.Config{
		InsecureSkipVerify: true,
		NextProtos:         target.protocolNames(),
		Certificates:       []tls.Certificate{*selfSigned(keyOf(id).Std())},
	}
}

// intrude dials a node by hand as peer id, with a configuration that change may spoil.
func (b *bed) intrude(target *node, id roster.ID, change func(*tls.Config)) *tls.Conn {
	config := clientConfig(target, id)
	change(config)
	b.poll(target)
	c := tls.Client(b.knock(target, id), config)
	c.HandshakeContext(context.Background()) // The target's counters tell how it went.
	return c
}

func knockOf(target *node, id roster.ID) []byte {
	return newKnock(target.network, keyOf(id), target.id, time.Now())
}

// knock connects as peer id, up to the start of TLS.
func (b *bed) knock(target *node, id roster.ID) net.Conn {
	tcp := b.connect(target)
	_, err := tcp.Write(knockOf(target, id))
	must(b, err)
	return tcp
}

func (b *bed) connect(target *node) net.Conn {
	tcp, err := net.Dial("tcp", target.Addr().String())
	must(b, err)
	b.Cleanup(func() { tcp.Close() })
	return tcp
}

// impersonate brings up a link to target as peer id, and leaves the rest to the test.
func (b *bed) impersonate(target *node, id roster.ID) *tls.Conn {
	c := b.intrude(target, id, func(*tls.Config) {})
	c.Write(encode(signalHere, nil))
	b.until("a link by hand", func() bool { return target.up[id] })
	return c
}
