package link

import (
	"bytes"
	"crypto/tls"
	"net"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// guarded returns peer 1, with an honest link to 2 and room for a liar, 3.
func guarded(t *testing.T) (b *bed, one, two *node) {
	t.Parallel()
	b = &bed{T: t}
	one, two = b.pair()
	return b, one.knows(two.entry(), at(3)), two
}

func TestOutsidersAreDroppedAndCounted(t *testing.T) {
	for _, tc := range []struct {
		name  string
		spoil func(*tls.Config)
		want  reason
	}{
		{"unknown key", func(c *tls.Config) { c.Certificates[0] = *selfSigned(keyOf(4).Std()) }, errStranger},
		{"another network", func(c *tls.Config) { c.NextProtos = []string{protocolName(NewestProtocol, [32]byte{1})} }, errStranger},
		{"no network", func(c *tls.Config) { c.NextProtos = nil }, errStranger},
		{"borrowed certificate", func(c *tls.Config) { c.Certificates[0].PrivateKey = keyOf(4).Std() }, errHandshake},
		{"no certificate", func(c *tls.Config) { c.Certificates = nil }, errHandshake},
		{"huge chain", func(c *tls.Config) {
			c.Certificates[0].Certificate = slices.Repeat(c.Certificates[0].Certificate, 100)
		}, errHandshake},
		{"TLS 1.2", func(c *tls.Config) { c.MaxVersion = tls.VersionTLS12 }, errHandshake},
	} {
		t.Run(tc.name, func(t *testing.T) {
			b, one, two := guarded(t)
			b.intrude(one, 3, tc.spoil).Write(encode(2, []byte("hi")))
			b.awaitDrops(one, tc.want, 1)
			b.exchange(one, two)
			if _, heard := one.up[3]; heard {
				t.Error("the outsider caused an event")
			}
		})
	}
}

func TestFalseKnocksGetNoHandshake(t *testing.T) {
	for name, knock := range map[string]func(*node) []byte{
		"unknown key":      func(n *node) []byte { return knockOf(n, 4) },
		"for another peer": func(n *node) []byte { return newKnock(n.network, keyOf(3), 2, time.Now()) },
		"another network":  func(n *node) []byte { return newKnock(sig.NewNetwork([32]byte{1}), keyOf(3), n.id, time.Now()) },
	} {
		t.Run(name, func(t *testing.T) {
			b, one, _ := guarded(t)
			tcp := b.connect(one)
			tcp.Write(knock(one))
			if tls.Client(tcp, clientConfig(one, 3)).Handshake() == nil {
				t.Error("the node shook hands")
			}
			b.awaitDrops(one, errStranger, 1)
		})
	}
}

func TestAClockThatWasSetBackShutsNobodyOut(t *testing.T) {
	b, one, _ := guarded(t)
	tcp := b.connect(one)
	tcp.Write(newKnock(one.network, keyOf(3), one.id, time.Now().Add(time.Hour)))
	tcp.Close()
	b.awaitDrops(one, errHandshake, 1)
	b.awaitLink(one, b.start(3).knows(one.entry()))
}

func TestANeighbourGetsOnlySoManyHandshakes(t *testing.T) {
	const handshakes = 6
	b, one, _ := guarded(t)
	began := time.Now()
	for done := 0; done < handshakes; {
		if b.intrude(one, 3, func(*tls.Config) {}).ConnectionState().HandshakeComplete {
			done++
		}
	}
	if took := time.Since(began); took < (handshakes-1)*handshakeGap {
		t.Errorf("it had %d in %v", handshakes, took)
	}
}

func TestImpostorAtANeighboursAddress(t *testing.T) {
	b := &bed{T: t}
	impostor := b.start(4).knows(at(1))
	impostor.SetIdentity(2, keyOf(4))
	one := b.start(1).knows(at(2, impostor.Addr().String()))
	b.awaitDrops(one, errStranger, 1)
	if len(one.up)+len(impostor.up) > 0 {
		t.Error("a link came up")
	}
}

func TestMisbehaviourResetsOnlyItsOwnLink(t *testing.T) {
	big := make([]byte, 1<<20)
	for _, tc := range []struct {
		name string
		act  func(victim *node, liar *tls.Conn) // repeated until the link is down
		want reason
	}{
		{"oversized frame", func(_ *node, c *tls.Conn) { c.Write(encode(MaxFrameBytes+1, nil)) }, errMalformed},
		{"forged record", func(_ *node, c *tls.Conn) { c.NetConn().Write([]byte("\x17\x03\x03\x00\x01x")) }, errMalformed},
		{"never reads", func(n *node, _ *tls.Conn) { n.Send(3, big) }, errSlowReader},
		{"hangs up", func(_ *node, c *tls.Conn) { c.Close() }, errClosed},
	} {
		t.Run(tc.name, func(t *testing.T) {
			b, one, two := guarded(t)
			liar := b.impersonate(one, 3)
			b.until("the reset", func() bool { tc.act(one, liar); return !one.up[3] })
			b.awaitDrops(one, tc.want, 1)
			b.exchange(one, two)
		})
	}
}

func TestFloodGetsOnlyItsShare(t *testing.T) {
	for name, size := range map[string]int{"empty frames": 0, "large frames": 10_000} {
		t.Run(name, func(t *testing.T) {
			b, one, two := guarded(t)
			liar := b.impersonate(one, 3)
			go func() {
				burst := bytes.Repeat(encode(uint32(size), make([]byte, size)), 1000)
				for err := error(nil); err == nil; {
					_, err = liar.Write(burst)
				}
			}()
			const polls, overdraft = 100, 2 * recordBytes * (1 + frameCostBytes/headerBytes)
			for range polls {
				time.Sleep(time.Millisecond)
				b.poll(one)
			}
			if cost := len(one.frames[3]) * (size + frameCostBytes); cost > polls*pollBudgetBytes+overdraft {
				t.Errorf("%d polls took frames that cost %d", polls, cost)
			}
			b.exchange(one, two)
			b.until("more of the flood", func() bool { return len(one.frames[3]) > 0 })
		})
	}
}

func TestRecordsMayComeInPieces(t *testing.T) {
	b, one, _ := guarded(t)
	b.poll(one)
	drip := &dripConn{Conn: b.knock(one, 3)}
	c := tls.Client(drip, clientConfig(one, 3))
	c.Write(encode(signalHere, nil))
	b.until("a link", func() bool { return one.up[3] })
	drip.between = func() { time.Sleep(time.Millisecond); b.poll(one) }
	c.Write(encode(5, []byte("whole")))
	b.until("the frame", func() bool { return len(one.frames[3]) == 1 && one.frames[3][0] == "whole" })
}

func TestASlowFrameIsNotSilence(t *testing.T) {
	b, one, _ := guarded(t)
	c := b.impersonate(one, 3)
	const pieces = 16
	c.Write(encode(pieces, nil))
	for range pieces {
		b.pass(silenceTimeout / 12)
		c.Write([]byte("x"))
	}
	b.until("the frame", func() bool { return len(one.frames[3]) == 1 })
}

// A dripConn writes a byte at a time.
type dripConn struct {
	net.Conn
	between func()
}

func (d *dripConn) Write(p []byte) (int, error) {
	for i := range p {
		if _, err := d.Conn.Write(p[i : i+1]); err != nil {
			return i, err
		}
		if d.between != nil {
			d.between()
		}
	}
	return len(p), nil
}

func TestStalledHandshakesAreCappedAndCannotCutUsOff(t *testing.T) {
	b := &bed{T: t}
	two := b.start(2).knows(at(1))
	one := b.start(1).knows(at(2))
	b.until("the cap", func() bool { b.connect(one); return one.Stats().Drops[errBusy.Error()] > 0 })
	b.awaitLink(one.knows(two.entry()), two)
}

func TestOneKeyInTwoProgramsDoesNotFlap(t *testing.T) {
	for side, name := range []string{"lower id", "higher id"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := &bed{T: t}
			b.pair()
			first, other := b.nodes[side], b.nodes[1-side]
			twin := b.start(first.id).knows(other.entry())
			downs := other.downs
			b.until("the twin's tries", func() bool { return twin.Stats().Dials+first.Stats().Dials >= 5 })
			// The lower id's dial may oust the higher's, once.
			if other.downs > downs+1 {
				t.Errorf("the link went down %d times", other.downs-downs)
			}
		})
	}
}

// A stopped process's kernel accepts connections that nobody answers.
func TestStoppedNeighbourIsDialledOnce(t *testing.T) {
	t.Parallel()
	stopped, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer stopped.Close()
	b := &bed{T: t}
	one, start := b.start(1).knows(at(2, stopped.Addr().String())), time.Now()
	b.until("time to pass", func() bool { return time.Since(start) > connectTimeout+time.Second })
	if dials := one.Stats().Dials; dials != 1 {
		t.Errorf("dialled %d times", dials)
	}
}
