package interfaces

// The clients of HTTP are written for little cost, so that one core of them can keep a node busy. Those of net/http cannot.

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"io"
	"net"
	"net/http/httputil"
	"strconv"
)

// web is one connection.
type web struct {
	conn net.Conn
	in   *bufio.Reader
	// fields are added to each request's header.
	fields string
	head   []byte
	body   bytes.Buffer
}

// overHTTP takes a function that makes one call.
func overHTTP(address string, call func(*web) error) dialler {
	return func(ctx context.Context) (client, error) {
		conn, err := connect(ctx, "tcp", address)
		w := &web{conn: conn, in: bufio.NewReaderSize(conn, 64<<10)}
		return inTurn(func() error { return call(w) }), err
	}
}

// do returns the answer's body, which is good until the next call. Any code but 200 is errRefused.
func (w *web) do(method, path string, body []byte) ([]byte, error) {
	w.head = append(append(append(append(w.head[:0], method...), ' '), path...), " HTTP/1.1\r\nHost: 127.0.0.1\r\n"...)
	if body != nil {
		w.head = append(w.head, "Content-Type: application/json\r\nContent-Length: "...)
		w.head = append(strconv.AppendInt(w.head, int64(len(body)), 10), "\r\n"...)
	}
	w.head = append(append(w.head, w.fields...), "\r\n"...)
	if _, err := (&net.Buffers{w.head, body}).WriteTo(w.conn); err != nil {
		return nil, err
	}
	line, err := w.in.ReadSlice('\n')
	ok, size := bytes.HasPrefix(line, []byte("HTTP/1.1 200")), -1
	for err == nil && len(line) > len("\r\n") {
		if text, is := bytes.CutPrefix(line, []byte("Content-Length: ")); is {
			size, _ = strconv.Atoi(string(bytes.TrimSpace(text))) // An empty body is a wrong answer.
		}
		line, err = w.in.ReadSlice('\n')
	}
	if err == nil {
		err = w.readBody(size)
	}
	if err == nil && !ok {
		err = errRefused
	}
	return w.body.Bytes(), err
}

// readBody takes -1 for the size of one that comes in chunks.
func (w *web) readBody(size int) error {
	w.body.Reset()
	if size >= 0 {
		_, err := io.CopyN(&w.body, w.in, int64(size))
		return err
	}
	if _, err := w.body.ReadFrom(httputil.NewChunkedReader(w.in)); err != nil {
		return err
	}
	_, err := w.in.Discard(len("\r\n"))
	return err
}

// judge checks an answer about some items, which must be hits in the same places.
func judge(body []byte, hits []bool) error {
	has := func(text []byte, part string) bool { return bytes.Contains(text, []byte(part)) }
	if has(body, `"status":"stale"`) || has(body, `"memory_unread"`) {
		return errRefused
	}
	verdicts := bytes.Split(body, []byte(`"status":`))[1:]
	if len(verdicts) != len(hits) {
		return errWrong
	}
	for i, v := range verdicts {
		if flagged := bytes.HasPrefix(v, []byte(`"popular"`)) || has(v, `"remembered"`); flagged != hits[i] {
			return errWrong
		}
	}
	return nil
}

func getItems(address string, draw mix) dialler {
	return overHTTP(address, func(w *web) error {
		d, hit := draw()
		body, err := w.do("GET", "/v1/items/"+d.String(), nil)
		if err != nil {
			return err
		}
		return judge(body, []bool{hit})
	})
}

func postObservations(address string, draw mix, items int) dialler {
	return overHTTP(address, func(w *web) error {
		text, hits := append(make([]byte, 0, 64*items+64), `{"observations":[`...), make([]bool, items)
		for i := range hits {
			var d digest
			d, hits[i] = draw()
			text = append(hex.AppendEncode(append(text, `{"fingerprint":"`...), d[:]), `"},`...)
		}
		body, err := w.do("POST", "/v1/observations", append(text[:len(text)-1], "]}"...))
		if err != nil {
			return err
		}
		return judge(body, hits)
	})
}
