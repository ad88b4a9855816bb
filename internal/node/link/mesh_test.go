package link

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	b := &bed{T: t}
	one, two := b.pair()
	var want []string
	total := 0
	for i, size := range []int{1, 0, 1000, 16<<10 - 4, 16 << 10, MaxFrameBytes, 3, 1 << 20, 7} {
		want, total = append(want, strings.Repeat(string(rune('a'+i)), size)), total+size
		one.Send(2, []byte(want[i]))
	}
	b.until("all frames", func() bool { return len(two.frames[1]) == len(want) })
	if !slices.Equal(two.frames[1], want) {
		t.Errorf("got %.10q, want %.10q", two.frames[1], want)
	}
	sent, got := one.Stats(), two.Stats()
	if sent.BytesSent != uint64(total) || got.BytesReceived != sent.BytesSent || got.FramesReceived != sent.FramesSent || got.Links != 1 {
		t.Errorf("sender counted %+v and receiver %+v", sent, got)
	}
}

func TestAllDialAtOnce(t *testing.T) {
	b := &bed{T: t}
	var all []Neighbour
	for id := range roster.ID(10) {
		all = append(all, b.start(id).entry())
	}
	for i, n := range b.nodes {
		n.knows(slices.Concat(all[:i], all[i+1:])...)
	}
	for i, x := range b.nodes {
		for _, y := range b.nodes[:i] {
			b.awaitLink(x, y)
			b.exchange(x, y)
		}
	}
}

func TestLinkComesBack(t *testing.T) {
	for name, upset := range map[string]func(b *bed, x, y *node) *node{
		"reset":           func(_ *bed, x, y *node) *node { x.Reset(y.id); return x },
		"oversized frame": func(_ *bed, x, y *node) *node { x.Send(y.id, make([]byte, MaxFrameBytes+1)); return x },
		"restart":         func(b *bed, x, y *node) *node { x.Close(); return b.start(x.id).knows(y.entry()) },
		// The old connection stays open and silent, as after a power cut.
		"replaced machine": func(b *bed, x, y *node) *node { x.paused = true; return b.start(x.id).knows(y.entry()) },
		"new key and address": func(b *bed, x, y *node) *node {
			x.SetIdentity(x.id, keyOf(99))
			x.knows(at(y.id))
			y.knows(Neighbour{x.id, []sig.PublicKey{keyOf(99).Public()}, []string{"127.0.0.1:1", x.Addr().String()}})
			return x
		},
	} {
		for side, sideName := range []string{"lower", "higher"} {
			t.Run(name+" at the "+sideName+" id", func(t *testing.T) {
				t.Parallel()
				b := &bed{T: t}
				b.pair()
				x, y := b.nodes[side], b.nodes[1-side]
				downs := y.downs
				x = upset(b, x, y)
				b.until("the old link's end", func() bool { return y.downs > downs })
				b.awaitLink(x, y)
				b.exchange(x, y)
			})
		}
	}
}

func TestAQuietLinkStaysUp(t *testing.T) {
	t.Parallel()
	b := &bed{T: t}
	one, two := b.pair()
	b.pass(silenceTimeout + heartbeatEvery)
	if one.Stats().Drops[errSilent.Error()]+two.Stats().Drops[errSilent.Error()] > 0 {
		t.Error("it was taken for dead")
	}
}

// The kernel of a stopped process goes on acknowledging, so TCP would never tell.
func TestAStoppedNeighbourGoesDownAndComesBack(t *testing.T) {
	t.Parallel()
	b := &bed{T: t}
	one, two := b.pair()
	two.paused = true
	b.awaitDrops(one, errSilent, 1)
	two.paused = false
	b.awaitLink(one, two)
	b.exchange(one, two)
	if two.Stats().Drops[errSilent.Error()] > 0 {
		t.Error("it took its own pause for its neighbour's silence")
	}
}

func TestASlowNeighbourKeepsItsLink(t *testing.T) {
	t.Parallel()
	b := &bed{T: t}
	one, two := b.pair()
	for _, both := range []bool{false, true} {
		one.paused, two.paused = both, true
		b.pass(2 * silenceTimeout)
		one.paused, two.paused = false, false
		b.exchange(one, two)
	}
	if got := one.Stats(); got.Handshakes != 1 || one.downs+two.downs > 0 {
		t.Errorf("it was taken for dead: %+v", got)
	}
}

// far returns an address from which all reaches n, and comes back, a little late.
func (b *bed) far(n *node) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	b.Cleanup(func() { listener.Close() })
	relay := func(to, from net.Conn) {
		defer to.Close()
		io.Copy(to, readerFunc(func(p []byte) (int, error) {
			defer time.Sleep(100 * time.Millisecond)
			return from.Read(p)
		}))
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", n.Addr().String()); err == nil {
				go relay(near, far)
				go relay(far, near)
			}
		}
	}()
	return listener.Addr().String()
}

func TestDialsThatCrossCostOneHandshake(t *testing.T) {
	t.Parallel()
	b := &bed{T: t}
	one, two := b.start(1), b.start(2)
	b.awaitLink(one.knows(at(2, b.far(two))), two.knows(at(1, b.far(one))))
	if x, y := one.Stats(), two.Stats(); x.Handshakes != 1 || y.Handshakes != 1 {
		t.Errorf("they counted %+v and %+v", x, y)
	}
}

func TestAFullQueueEndsTheLinkAndLeavesNoGap(t *testing.T) {
	b := &bed{T: t}
	one, two := b.pair()
	frame := func(n int) string { return fmt.Sprintf("%8d", n) + strings.Repeat("x", 100<<10) }
	downs := two.downs
	for n := 0; one.Stats().Drops[errSlowReader.Error()] == 0; n++ {
		one.Send(two.id, []byte(frame(n)))
	}
	one.Send(two.id, []byte("after the gap"))
	b.until("the link's end", func() bool { return two.downs > downs })
	for n, got := range two.frames[one.id] {
		if got != frame(n) {
			t.Fatalf("frame %d begins %.13q", n, got)
		}
	}
	b.awaitLink(one, two)
	b.exchange(one, two)
}

func TestLinkLastsAsLongAsItsKeyIsListed(t *testing.T) {
	b := &bed{T: t}
	one, two := b.pair()
	downs := one.downs
	one.knows(two.entry(), at(3))
	b.exchange(one, two)
	if one.downs != downs {
		t.Error("a new list reset a link that is on it")
	}
	one.knows(at(3))
	b.awaitDrops(one, errStranger, 2) // The link, and then a dial from its other end.
	if one.up[2] {
		t.Error("a link outlived its place on the list")
	}
}

func TestALinkEndsWhenNeitherEndWouldDial(t *testing.T) {
	b := &bed{T: t}
	one, two := b.pair()
	one.knows(at(2))
	two.knows(at(1))
	b.until("the link to end", func() bool { return !one.up[2] && !two.up[1] })

	two.knows(one.entry())
	b.awaitLink(one, two)
	one.knows(at(2))
	b.exchange(one, two)
}

func TestANodeOnIPv4DialsOneOnIPv6(t *testing.T) {
	one := (&bed{T: t}).start(1)
	// Whether or not this machine has IPv6, the dial must get as far as the network.
	_, err := one.dialer.connect(t.Context(), "[::1]:1")
	if _, mismatch := errors.AsType[*net.AddrError](err); mismatch {
		t.Error(err)
	}
}
