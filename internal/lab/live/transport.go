package live

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"tallyfold.org/tallyfold/internal/lab/play"
)

const (
	maxIdleConns = 16
	// maxIdleTime is shorter than a node's, so that a request does not meet a closing connection.
	maxIdleTime    = 20 * time.Second
	maxAnswerBytes = 256 << 20
)

// transport is an http.RoundTripper for one node. Unlike the standard one, it
// does a request's work on the caller's goroutine, and never repeats a request
// unseen: the history must have every attempt.
type transport struct {
	ctx  context.Context
	idle chan *conn
}

type conn struct {
	net.Conn
	in       *bufio.Reader
	out      *bufio.Writer
	lastUsed time.Time
	unwatch  func() bool
}

func newTransport(ctx context.Context) *transport {
	return &transport{ctx, make(chan *conn, maxIdleConns)}
}

func (t *transport) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, body, err := t.exchange(req)
	if err != nil {
		return nil, err
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

// exchange returns the answer with its whole body, within play.RequestTimeout.
func (t *transport) exchange(req *http.Request) (*http.Response, []byte, error) {
	deadline := time.Now().Add(play.RequestTimeout)
	c, err := t.connect(req.URL.Host, deadline)
	if err != nil {
		return nil, nil, err
	}
	resp, body, err := c.exchange(req, deadline)
	if err != nil {
		c.close()
		t.closeIdle() // They lead to the same process, which is probably dead.
		return nil, nil, err
	}
	if c.lastUsed = time.Now(); !resp.Close {
		select {
		case t.idle <- c:
			return resp, body, nil
		default:
		}
	}
	c.close()
	return resp, body, nil
}

func (t *transport) connect(address string, deadline time.Time) (*conn, error) {
	for c := t.takeIdle(); c != nil; c = t.takeIdle() {
		if time.Since(c.lastUsed) < maxIdleTime {
			return c, nil
		}
		c.close()
	}
	raw, err := (&net.Dialer{Deadline: deadline, KeepAlive: -1}).DialContext(t.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	unwatch := context.AfterFunc(t.ctx, func() { raw.Close() })
	return &conn{Conn: raw, in: bufio.NewReader(raw), out: bufio.NewWriter(raw), unwatch: unwatch}, nil
}

func (t *transport) takeIdle() *conn {
	select {
	case c := <-t.idle:
		return c
	default:
		return nil
	}
}

func (t *transport) closeIdle() {
	for c := t.takeIdle(); c != nil; c = t.takeIdle() {
		c.close()
	}
}

func (c *conn) exchange(req *http.Request, deadline time.Time) (*http.Response, []byte, error) {
	if err := c.SetDeadline(deadline); err != nil {
		return nil, nil, err
	}
	if err := req.Write(c.out); err != nil {
		return nil, nil, err
	}
	if err := c.out.Flush(); err != nil {
		return nil, nil, err
	}
	resp, err := http.ReadResponse(c.in, req)
	if err != nil {
		return nil, nil, err
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, maxAnswerBytes))
	return resp, body, err
}

func (c *conn) close() {
	c.unwatch()
	c.Close()
}
