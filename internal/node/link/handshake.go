package link

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// credentials is who we are and whom we admit. It is replaced, never changed.
type credentials struct {
	self        roster.ID
	key         *sig.PrivateKey
	certificate *tls.Certificate
	admitted    map[sig.PublicKey]roster.ID
	// leastProtocol is the lowest version that the roster allows.
	leastProtocol int
}

// selfSigned wraps a key for TLS. Nothing in the certificate but the key is ever looked at.
func selfSigned(key ed25519.PrivateKey) *tls.Certificate {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		panic(fmt.Sprintf("link: a fixed template was refused: %v", err))
	}
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// tlsConfig admits the neighbours of the moment.
func (m *Mesh) tlsConfig() *tls.Config {
	ours := func() (*tls.Certificate, error) { return m.credentials.Load().certificate, nil }
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		NextProtos:                  append(m.protocolNames(), m.formerNames()...),
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return ours() },
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return ours() },
		ClientAuth:                  tls.RequireAnyClientCert,
		// This skips the web's certificate authorities. TLS still has the other
		// end prove that it holds its key, and the roster says whose key that is.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, _, err := m.identify(state)
			return err
		},
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
			hello.Conn.(*socket).offered, err = m.checkHello(hello)
			return nil, err
		},
	}
}

func (m *Mesh) identify(state tls.ConnectionState) (id roster.ID, key sig.PublicKey, err error) {
	if m.versionOf(state.NegotiatedProtocol) == 0 || len(state.PeerCertificates) != 1 {
		return id, key, errStranger
	}
	public, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return id, key, errStranger
	}
	key = sig.PublicKey(public)
	if id, ok = m.credentials.Load().admitted[key]; !ok {
		return id, key, errStranger
	}
	return id, key, nil
}

// handshake authenticates tcp, and takes it over. It returns nil if that fails.
// The other end is said to be a certain neighbour, but only its key tells.
func (m *Mesh) handshake(ctx context.Context, tcp net.Conn, said roster.ID, outgoing bool) *conn {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	c := newConn(tcp, m.tlsConfig(), outgoing)
	err := c.tls.HandshakeContext(ctx)
	if err == nil {
		state := c.tls.ConnectionState()
		c.protocol = m.versionOf(state.NegotiatedProtocol)
		if c.peer, c.key, err = m.identify(state); err == nil && c.protocol < OldestProtocol {
			c.socket.offered, err = c.protocol, errProtocol
		}
	}
	if errors.Is(err, errProtocol) {
		m.noteRefused(said, c.socket.offered)
	}
	if err == nil {
		err = c.socket.detach()
	}
	if err != nil {
		m.drops.count(err, errHandshake)
		c.close()
		return nil
	}
	return c
}

// An arrival is what a dial or an incoming handshake leaves for Poll.
type arrival struct {
	conn    *conn      // nil if a dial failed
	dialled *neighbour // nil if the other end dialled
	silence bool       // the dial or its handshake went unanswered
}

func (m *Mesh) arrive(ctx context.Context, a arrival) {
	select {
	case m.arrivals <- a:
	case <-ctx.Done():
		if a.conn != nil {
			a.conn.close()
		}
	}
}

func (m *Mesh) dial(n *neighbour, address string) {
	tcp, err := m.dialer.connect(m.ctx, address)
	if err != nil {
		m.arrive(m.ctx, arrival{dialled: n, silence: !errors.Is(err, syscall.ECONNREFUSED)})
		return
	}
	defer m.crossings.begin(crossing{with: n.id, outgoing: true})()
	if m.crossings.underWay(crossing{with: n.id}) {
		tcp.Close()
		m.arrive(m.ctx, arrival{dialled: n})
		return
	}
	knock := []byte(followerGreeting)
	if m.listener != nil {
		knock = newKnock(m.network, m.credentials.Load().key, n.id, time.Now())
	}
	_, _ = tcp.Write(knock) // If this fails, so does the handshake.
	began := time.Now()
	c := m.handshake(m.ctx, tcp, n.id, true)
	m.arrive(m.ctx, arrival{dialled: n, conn: c, silence: c == nil && time.Since(began) >= handshakeTimeout})
}
