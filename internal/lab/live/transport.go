package live

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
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
	host string
	idle chan *conn
}

// A request has all that the lab's differ in, and is far cheaper than an http.Request.
type request struct {
	method, target, contentType string
	body                        []byte
}

func (r request) appendTo(b []byte, host string) []byte {
	b = fmt.Appendf(b, "%s %s HTTP/1.1\r\nHost: %s\r\n", r.method, r.target, host)
	if len(r.body) > 0 {
		b = fmt.Appendf(b, "Content-Type: %s\r\nContent-Length: %d\r\n", r.contentType, len(r.body))
	}
	return append(append(b, "\r\n"...), r.body...)
}

type conn struct {
	net.Conn
	in       *bufio.Reader
	out      []byte
	lastUsed time.Time
	unwatch  func() bool
}

func newTransport(ctx context.Context, host string) *transport {
	return &transport{ctx, host, make(chan *conn, maxIdleConns)}
}

func (t *transport) RoundTrip(req *http.Request) (_ *http.Response, err error) {
	r := request{method: req.Method, target: req.URL.RequestURI(), contentType: req.Header.Get("Content-Type")}
	if req.Body != nil {
		defer req.Body.Close()
		if r.body, err = io.ReadAll(req.Body); err != nil {
			return nil, err
		}
	}
	resp, body, err := t.exchange(r)
	if err != nil {
		return nil, err
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

// exchange returns the answer with its whole body, within play.RequestTimeout.
func (t *transport) exchange(req request) (*http.Response, []byte, error) {
	deadline := time.Now().Add(play.RequestTimeout)
	c, err := t.connect(deadline)
	if err != nil {
		return nil, nil, err
	}
	c.out = req.appendTo(c.out[:0], t.host)
	resp, body, err := c.exchange(deadline)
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

func (t *transport) connect(deadline time.Time) (*conn, error) {
	for c := t.takeIdle(); c != nil; c = t.takeIdle() {
		if time.Since(c.lastUsed) < maxIdleTime {
			return c, nil
		}
		c.close()
	}
	raw, err := (&net.Dialer{Deadline: deadline, KeepAlive: -1}).DialContext(t.ctx, "tcp", t.host)
	if err != nil {
		return nil, err
	}
	unwatch := context.AfterFunc(t.ctx, func() { raw.Close() })
	return &conn{Conn: raw, in: bufio.NewReader(raw), unwatch: unwatch}, nil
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

func (c *conn) exchange(deadline time.Time) (*http.Response, []byte, error) {
	if err := c.SetDeadline(deadline); err != nil {
		return nil, nil, err
	}
	if _, err := c.Write(c.out); err != nil {
		return nil, nil, err
	}
	resp, err := http.ReadResponse(c.in, nil)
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
