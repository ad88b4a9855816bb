package remote

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math"
	"net"
	"sync/atomic"

	"tallyfold.org/tallyfold/internal/network/wires"
)

const (
	// MaxHandshake is the most bytes that are read in a handshake. An honest one needs under 1 KiB.
	MaxHandshake = 4 << 10
	// maxCertificate has room for a key. Parsed, a certificate can take 76 times its size, for as long as its connection lasts.
	maxCertificate = 512
)

var errTalkative = errors.New("the other end sent more than it may")

// A Socket reads only as much as it has been allowed to, since TLS keeps and parses up to 256 KiB of whatever it is sent.
type Socket struct {
	net.Conn
	left atomic.Int64
}

// NewSocket allows a handshake.
func NewSocket(tcp net.Conn) *Socket {
	s := &Socket{Conn: tcp}
	s.Allow(MaxHandshake)
	return s
}

// Allow lets so many more bytes be read, in place of what was left.
func (s *Socket) Allow(bytes int64) { s.left.Store(bytes) }

func (s *Socket) Read(p []byte) (int, error) {
	left := s.left.Load()
	if left <= 0 {
		return 0, errTalkative
	}
	n, err := s.Conn.Read(p[:min(int64(len(p)), left)])
	s.left.Add(-int64(n))
	return n, err
}

func onlyAKey(chain [][]byte, _ [][]*x509.Certificate) error {
	if len(chain) != 1 || len(chain[0]) > maxCertificate {
		return errors.New("the certificate is more than a key")
	}
	return nil
}

// connect dials, and makes the handshake. The caller must limit what it reads after that.
func connect(ctx context.Context, via *net.Dialer, address string, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	tcp, err := wires.Dial(ctx, via, address)
	if err != nil {
		return nil, err
	}
	socket := NewSocket(tcp)
	c := tls.Client(socket, config)
	if err := c.HandshakeContext(ctx); err != nil {
		tcp.Close()
		return nil, err
	}
	socket.Allow(math.MaxInt64)
	return c, nil
}
