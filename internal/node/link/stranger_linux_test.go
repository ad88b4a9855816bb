package link

import (
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/squatter"
)

// clientHello returns the start of a true handshake with a node.
func clientHello(target *node) []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, clientConfig(target, 4)).Handshake()
	hello := make([]byte, maxHandshakeBytes)
	n, _ := far.Read(hello)
	return hello[:n]
}

// Only peer 2 can dial, so the link depends on peer 1's port.
func TestAStrangerCannotKeepANeighbourOut(t *testing.T) {
	neighbours := func(int) netip.Addr { return netip.MustParseAddr("127.0.0.1") }
	for name, opening := range map[string]func(*node) []byte{
		"silence":         func(*node) []byte { return nil },
		"half a knock":    func(n *node) []byte { return knockOf(n, 2)[:dateAt] },
		"half of TLS":     clientHello,
		"a forged knock":  func(n *node) []byte { return slices.Concat(forgedKnock(n), clientHello(n)) },
		"a copied knock":  func(n *node) []byte { return slices.Concat(knockOf(n, 2), clientHello(n)) },
		"a liar's knocks": func(n *node) []byte { return slices.Concat(knockOf(n, 3), clientHello(n)) },
	} {
		for where, from := range map[string]func(int) netip.Addr{"the neighbour's address": neighbours, "many addresses": squatter.Crowd} {
			t.Run(name+" from "+where, func(t *testing.T) {
				b := &bed{T: t}
				one := b.start(1).knows(at(2), at(3))
				b.poll(one)
				said := opening(one)
				siege := squatter.Siege{Connections: maxWaiting + 100, From: from, Opening: func(int) []byte { return said }}
				lift, err := siege.Lay(one.Addr().(*net.TCPAddr).AddrPort())
				must(t, err)
				defer lift()
				b.until("the stranger to be refused", func() bool {
					drops := one.Stats().Drops
					return drops[errBusy.Error()]+drops[errStranger.Error()]+drops[errHandshake.Error()] > 0
				})
				two := b.start(2).knows(one.entry())
				b.awaitLink(one, two)
				b.exchange(one, two)
			})
		}
	}
}

// forgedKnock has a neighbour's key, and the latest date that there can be.
func forgedKnock(target *node) []byte {
	knock := knockOf(target, 2)
	copy(knock[dateAt:signatureAt], slices.Repeat([]byte{0xff}, 8))
	return knock
}

// The node is too busy to look at the knock before the lobby turns it out.
func TestAKnockThatHasComeIsNeverTurnedOut(t *testing.T) {
	b := &bed{T: t}
	one := b.start(1).knows(at(2))
	_, err := b.connect(one).Write(knockOf(one, 2))
	must(t, err)
	tcp, err := one.listener.Accept()
	must(t, err)
	defer tcp.Close()
	tcp.SetReadDeadline(time.Now())
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if _, err = one.awaitKnock(tcp); !errors.Is(err, errBusy) {
			break
		}
	}
	must(t, err)
}
