package milter

// This file stands between the network and the protocol library, which trusts
// its client: it allocates whatever size a packet announces, and panics on some short ones.

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxConnections is for five times the sessions that Postfix runs by default, with two each. Further ones are closed.
	maxConnections = 1000
	// maxPacketBytes is the largest that the protocol can agree on.
	maxPacketBytes = 1 << 20
	// maxIdle is long, since a connection is silent while a slow client sends its message.
	maxIdle     = 2 * time.Hour
	lengthBytes = 4
	acceptPause = 250 * time.Millisecond
)

// guard is a listener whose connections yield only packets that are safe to parse.
type guard struct {
	net.Listener
	open *semaphore.Weighted
	log  *slog.Logger
}

func newGuard(l net.Listener, log *slog.Logger) guard {
	return guard{l, semaphore.NewWeighted(maxConnections), log}
}

func (g guard) Accept() (net.Conn, error) {
	for {
		conn, err := g.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err != nil { // The process or the machine is short of descriptors or memory, which passes.
			g.log.Warn("cannot accept a connection; trying again", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		if g.open.TryAcquire(1) {
			return &guarded{Conn: conn, in: bufio.NewReader(conn), release: sync.OnceFunc(func() { g.open.Release(1) })}, nil
		}
		g.log.Warn("too many connections; closing one", "most", maxConnections)
		conn.Close()
	}
}

type guarded struct {
	net.Conn
	in      *bufio.Reader
	checked []byte // What is still unread of the last packet.
	// passing is how much is still unread of a piece of the body, which needs no check but of its length.
	passing int
	release func()
}

func (c *guarded) Read(p []byte) (n int, err error) {
	if len(c.checked) == 0 && c.passing == 0 {
		// This also replaces the one second that the library allows for a first packet.
		_ = c.SetReadDeadline(time.Now().Add(maxIdle)) // If it fails, so does the read.
		if err := c.nextPacket(); err != nil {
			return 0, err
		}
	}
	if c.passing > 0 {
		n, err = c.in.Read(p[:min(len(p), c.passing)])
		c.passing -= n
		return n, err
	}
	n = copy(p, c.checked)
	c.checked = c.checked[n:]
	return n, nil
}

func (c *guarded) nextPacket() error {
	size, err := packetSize(c.in)
	if err != nil {
		return err
	}
	if head, err := c.in.Peek(lengthBytes + 1); err != nil || head[lengthBytes] == 'B' {
		c.passing = size
		return err
	}
	if c.checked, err = readPacket(c.in); err == nil && c.checked[lengthBytes] == 'C' {
		c.checked = withCaller(c.checked, c.RemoteAddr())
	}
	return err
}

func (c *guarded) Close() error {
	c.release()
	return c.Conn.Close()
}

// packetSize returns that of the next packet, with its length.
func packetSize(in *bufio.Reader) (int, error) {
	head, err := in.Peek(lengthBytes)
	if err != nil {
		return 0, err
	}
	length := binary.BigEndian.Uint32(head)
	if length == 0 || length > maxPacketBytes {
		return 0, fmt.Errorf("a packet of %d bytes is not the milter protocol", length)
	}
	return lengthBytes + int(length), nil
}

// readPacket returns a packet with its length.
func readPacket(in *bufio.Reader) ([]byte, error) {
	size, err := packetSize(in)
	if err != nil {
		return nil, err
	}
	packet := make([]byte, size)
	if _, err := io.ReadFull(in, packet); err != nil {
		return nil, err
	}
	if command := packet[lengthBytes]; !complete(command, packet[lengthBytes+1:]) {
		return nil, fmt.Errorf("the command %q is cut short", command)
	}
	if packet[lengthBytes] == 'C' {
		return withPlainClient(packet), nil
	}
	return packet, nil
}

// withPlainClient takes the packet that opens a session, and calls its client unknown if that has no plain IP address.
// Postfix gives "unknown" as one, on which the library would hang up.
func withPlainClient(packet []byte) []byte {
	const portBytes = 2
	host, rest, _ := bytes.Cut(packet[lengthBytes:], []byte{0})
	address := strings.TrimPrefix(string(rest[min(len(rest), 1+portBytes):]), "IPv6:")
	if net.ParseIP(strings.Trim(address, "[]\x00")) != nil {
		return packet
	}
	data := string(host) + "\x00U"
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...)
}

// withCaller puts the mail server's own address, and a space, before its client's name. The library shows a session no connection.
func withCaller(packet []byte, caller net.Addr) []byte {
	address := net.IPv6loopback
	if tcp, ok := caller.(*net.TCPAddr); ok {
		address = tcp.IP
	}
	data := fmt.Sprintf("C%s %s", address, packet[lengthBytes+1:])
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...)
}

func complete(command byte, data []byte) bool {
	_, rest, ended := bytes.Cut(data, []byte{0})
	switch command {
	case 'C': // A host's name, and its family of addresses.
		return len(rest) > 0
	case 'M', 'R': // An address.
		return ended
	}
	return true
}
