package link

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const readBytes = 2 << 10

// A conn is one TLS connection, with a goroutine to read it and one to write it.
type conn struct {
	tcp      net.Conn
	tls      *tls.Conn
	outgoing bool
	peer     roster.ID
	key      sig.PublicKey

	mu              sync.Mutex
	room, work      sync.Cond
	inbox           []message
	inboxCost       int
	outbox          []byte
	bytesInProgress int
	err             error
}

type message struct {
	header uint32
	frame  []byte
}

func newConn(tcp net.Conn, config *tls.Config, outgoing bool) *conn {
	c := &conn{tcp: tcp, outgoing: outgoing}
	c.room.L, c.work.L = &c.mu, &c.mu
	if outgoing {
		c.tls = tls.Client(tcp, config)
	} else {
		c.tls = tls.Server(tcp, config)
	}
	return c
}

func (c *conn) start() error {
	go func() { c.fail(c.readLoop()) }()
	go func() { c.fail(c.writeLoop()) }()
	return nil
}

func (c *conn) readLoop() error {
	var d decoder
	buffer := make([]byte, readBytes)
	for {
		n, err := c.tls.Read(buffer)
		if bad := d.feed(buffer[:n], c.deliver); bad != nil {
			return bad
		}
		if err != nil {
			return err
		}
	}
}

func (c *conn) deliver(header uint32, frame []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.inboxCost >= pollBudgetBytes && c.err == nil {
		c.room.Wait()
	}
	c.inbox = append(c.inbox, message{header, frame})
	c.inboxCost += len(frame) + frameCostBytes
}

func (c *conn) writeLoop() error {
	for {
		c.mu.Lock()
		c.bytesInProgress = 0
		for len(c.outbox) == 0 && c.err == nil {
			c.work.Wait()
		}
		batch, err := c.outbox, c.err
		c.outbox, c.bytesInProgress = nil, len(batch)
		c.mu.Unlock()
		if err != nil {
			return err
		}
		if _, err := c.tls.Write(batch); err != nil {
			return err
		}
	}
}

func (c *conn) receive(emit func(header uint32, frame []byte)) error {
	c.mu.Lock()
	inbox, err := c.inbox, c.err
	c.inbox, c.inboxCost = nil, 0
	c.room.Signal()
	c.mu.Unlock()
	for _, m := range inbox {
		emit(m.header, m.frame)
	}
	return err
}

func (c *conn) send(header uint32, frame []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytesInProgress+len(c.outbox)+len(frame) > MaxQueuedBytes {
		return errSlowReader
	}
	c.outbox = append(binary.BigEndian.AppendUint32(c.outbox, header), frame...)
	c.work.Signal()
	return nil
}

func (c *conn) fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		c.err = err
	}
	c.room.Signal()
	c.work.Signal()
}

func (c *conn) close() {
	c.fail(errClosed)
	c.tcp.Close()
}
