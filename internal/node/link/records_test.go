package link

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// "A neighbour can [...] take only its share of a Poll" (link.go), and "each of 21 lying neighbours can make a
// tick read 256 KB, in 4 ms" (docs/security.md). These liars send valid TLS 1.3 KeyUpdate records of 27 bytes.
func TestKeyUpdatesTakeOnlyTheirShareOfAPoll(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector makes a Poll several times slower")
	}
	const liars, polls, promised, slack = 21, 4, 4 * time.Millisecond, 4
	b := &bed{T: t}
	victim := b.start(1)
	var admitted []Neighbour
	for i := range liars {
		admitted = append(admitted, at(roster.ID(2+i)))
	}
	victim.knows(admitted...)

	// The streams are made beforehand, as liars have machines of their own.
	sockets, streams := make([]net.Conn, liars), make([][]byte, liars)
	var making sync.WaitGroup
	defer making.Wait()
	for i, liar := range admitted {
		var secrets strings.Builder
		c := b.intrude(victim, liar.ID, func(c *tls.Config) { c.KeyLogWriter = &secrets })
		if c.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
			t.Skip("this machine has no AES instructions")
		}
		sockets[i] = c.NetConn()
		go io.Copy(io.Discard, sockets[i])
		_, line, _ := strings.Cut(secrets.String(), "CLIENT_TRAFFIC_SECRET_0 ")
		secret, err := hex.DecodeString(strings.Fields(line)[1])
		must(t, err)
		out := newSealer(secret)
		sockets[i].Write(out.seal(nil, applicationData, bytes.Join([][]byte{encode(signalHere, nil), encode(MaxFrameBytes, nil)}, nil)))
		b.until("a link", func() bool { return victim.up[liar.ID] })
		for _, n := range victim.neighbours {
			if n.conn != nil {
				n.conn.heardAt = time.Now().Add(patience) // It would be sending heartbeats meanwhile.
			}
		}
		making.Go(func() { streams[i] = out.keyUpdates(polls * pollBudgetBytes) })
	}
	making.Wait()
	for i, socket := range sockets {
		go socket.Write(streams[i])
	}

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var worst time.Duration
	for range polls {
		time.Sleep(50 * time.Millisecond)
		began := threadTime()
		b.poll(victim)
		worst = max(worst, threadTime()-began)
	}
	if worst > liars*promised*slack {
		t.Errorf("one Poll took %v of processor time, which is %v for each liar, not %v; %d liars were dropped", worst, worst/liars, promised, victim.downs)
	}
}

// One record without data is enough, whether or not it asks for an answer, and from a stranger too.
func TestARecordWithoutDataEndsItsConnection(t *testing.T) {
	for name, record := range map[string]func(*sealer) []byte{
		"key update":       func(s *sealer) []byte { return s.seal(nil, handshakeRecord, []byte{24, 0, 0, 1, 1}) },
		"quiet key update": func(s *sealer) []byte { return s.seal(nil, handshakeRecord, []byte{24, 0, 0, 1, 0}) },
		"empty":            func(s *sealer) []byte { return s.seal(nil, applicationData, nil) },
	} {
		for who, id := range map[string]roster.ID{"neighbour": 3, "follower": FirstGuest + (MaxGuests - 1)} {
			t.Run(name+" from a "+who, func(t *testing.T) {
				b, one, two := guarded(t)
				tcp, opening := b.connect(one), []byte(followerGreeting)
				if id < FirstGuest {
					opening = knockOf(one, id)
				}
				tcp.Write(opening)
				var secrets strings.Builder
				config := clientConfig(one, 3)
				config.KeyLogWriter = &secrets
				c := tls.Client(tcp, config)
				if must(t, c.Handshake()); c.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
					t.Skip("this machine has no AES instructions")
				}
				_, line, _ := strings.Cut(secrets.String(), "CLIENT_TRAFFIC_SECRET_0 ")
				secret, err := hex.DecodeString(strings.Fields(line)[1])
				must(t, err)
				out := newSealer(secret)
				tcp.Write(out.seal(nil, applicationData, encode(signalHere, nil)))
				b.until("a link", func() bool { return one.up[id] })

				stream := record(out)
				if name != "empty" {
					out = newSealer(expandLabel(secret, "traffic upd", 32))
				}
				tcp.Write(out.seal(stream, applicationData, encode(5, []byte("after"))))
				b.until("the end of the link", func() bool { return !one.up[id] })
				if len(one.frames[id]) > 0 {
					t.Error("the link outlasted the record")
				}
				b.exchange(one, two)
			})
		}
	}
}

func threadTime() time.Duration {
	var now unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

const handshakeRecord, applicationData = 22, 23

// A sealer makes TLS 1.3 records, since crypto/tls has no call that sends a KeyUpdate.
type sealer struct {
	secret, iv []byte
	aead       cipher.AEAD
	sequence   byte
}

func newSealer(secret []byte) *sealer {
	block, _ := aes.NewCipher(expandLabel(secret, "key", 16))
	aead, _ := cipher.NewGCM(block)
	return &sealer{secret: secret, iv: expandLabel(secret, "iv", 12), aead: aead}
}

func expandLabel(secret []byte, label string, length int) []byte {
	key, _ := hkdf.Expand(sha256.New, secret, string([]byte{0, byte(length), byte(6 + len(label))})+"tls13 "+label+"\x00", length)
	return key
}

func (s *sealer) seal(to []byte, kind byte, body []byte) []byte {
	header, nonce := []byte{applicationData, 3, 3, 0, byte(len(body) + 1 + s.aead.Overhead())}, bytes.Clone(s.iv)
	nonce[11] ^= s.sequence
	s.sequence++
	return s.aead.Seal(append(to, header...), nonce, append(body, kind), header)
}

// keyUpdates asks the other end to change its key too. crypto/tls allows 16 in a row, so each 16 are followed by one byte of a frame.
func (s *sealer) keyUpdates(size int) (stream []byte) {
	for len(stream) < size {
		for range 16 {
			stream = s.seal(stream, handshakeRecord, []byte{24, 0, 0, 1, 1})
			*s = *newSealer(expandLabel(s.secret, "traffic upd", 32))
		}
		stream = s.seal(stream, applicationData, []byte{0})
	}
	return stream
}
