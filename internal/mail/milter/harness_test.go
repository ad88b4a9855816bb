package milter

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	protocol "github.com/d--j/go-milter"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
)

const (
	text   = "Our warehouse must be empty by Friday, so every watch in it is yours for a tenth of its price.\r\n"
	header = "From: Shop <shop@watches.example>\r\nTo: ada@relay.example\r\n"
	plain  = header + "\r\n" + text
)

func TestMain(m *testing.M) {
	protocol.LogWarning = func(string, ...any) {}
	m.Run()
}

// fakeNode gives every item the same verdict.
type fakeNode struct {
	schemes []string
	answer  client.Item
	// fail, if set, is asked first in each call: "status", "observe" or "lookup".
	fail func(ctx context.Context, call string) error
	// refuses is a scheme whose evidence it finds fault with.
	refuses string

	mu       sync.Mutex
	observed []string // Their schemes.
}

func listing(schemes ...string) *fakeNode {
	return &fakeNode{schemes: schemes, answer: client.Item{Verdict: client.Verdict{Status: client.Popular}}}
}

func (n *fakeNode) failure(ctx context.Context, call string) error {
	if n.fail == nil {
		return nil
	}
	return n.fail(ctx, call)
}

func (n *fakeNode) Status(ctx context.Context) (client.Status, error) {
	return client.Status{Schemes: n.schemes}, n.failure(ctx, "status")
}

func (n *fakeNode) Lookup(ctx context.Context, _, scheme string) (client.Item, error) {
	answer := n.answer
	answer.Scheme = scheme
	return answer, n.failure(ctx, "lookup")
}

func (n *fakeNode) Observe(ctx context.Context, observations []client.Observation, _ client.Wait) (client.Results, error) {
	if err := n.failure(ctx, "observe"); err != nil {
		return client.Results{}, err
	}
	result := client.Result{Verdict: n.answer.Verdict}
	if result.Scheme = observations[0].Scheme; result.Scheme == n.refuses {
		return client.Results{Results: []client.Result{{Error: "expired"}}}, nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.observed = append(n.observed, result.Scheme)
	return client.Results{Standing: n.answer.Standing, Results: []client.Result{result}}, nil
}

func noSuchName(context.Context, string) ([]string, error) {
	return nil, &net.DNSError{IsNotFound: true}
}

func configFor(node *fakeNode) Config {
	return Config{
		Node: node, Timeout: time.Minute, Action: Reject, ClaimAction: Header,
		Allowed: func() allow.List { return nil }, LookupTXT: noSuchName, Log: slog.New(slog.DiscardHandler),
	}
}

// serve runs a milter until the test ends, and returns its address.
func serve(t testing.TB, c Config) string {
	dir, err := os.MkdirTemp("", "") // A socket's path must be shorter than a test's own folder.
	if err != nil {
		t.Fatal(err)
	}
	l, err := net.Listen("unix", filepath.Join(dir, "milter"))
	if err != nil {
		t.Fatal(err)
	}
	ctx, done := t.Context(), make(chan error)
	go func() { done <- Serve(ctx, l, c) }()
	t.Cleanup(func() {
		if err := errors.Join(<-done, os.RemoveAll(dir)); err != nil {
			t.Error(err)
		}
	})
	return l.Addr().String()
}

func packet(command byte, data string) []byte {
	return append(append(binary.BigEndian.AppendUint32(nil, uint32(1+len(data))), command), data...)
}

// opening offers version 6 of the protocol, with all its options.
var opening = packet('O', "\x00\x00\x00\x06\x00\x00\x01\xff\x00\x1f\xff\xff")

// packets are what a mail server sends of a message, all but its end.
func packets(message string) []byte {
	fields, body, _ := strings.Cut(message, "\r\n\r\n")
	out := slices.Concat(packet('M', "<shop@watches.example>\x00"), packet('R', "<ada@relay.example>\x00"), packet('T', ""))
	for field := range strings.SplitSeq(strings.ReplaceAll(fields, "\x00", ""), "\r\n") {
		name, value, _ := strings.Cut(field, ":")
		out = append(out, packet('L', name+"\x00"+value+"\x00")...)
	}
	out = append(out, packet('N', "")...)
	for chunk := range slices.Chunk([]byte(body), 1<<16-1) {
		out = append(out, packet('B', string(chunk))...)
	}
	return out
}

// converse sends all of input, and returns what the milter did, a line for each change or decision.
func converse(t testing.TB, address string, input ...[]byte) string {
	conn, err := net.Dial("unix", address)
	if err != nil {
		t.Error(err)
		return ""
	}
	defer conn.Close()
	go func() { // The milter hangs up on nonsense, so errors are expected.
		conn.Write(slices.Concat(input...))
		conn.(*net.UnixConn).CloseWrite()
	}()
	replies, _ := io.ReadAll(conn)
	var done []string
	for len(replies) > lengthBytes {
		end := lengthBytes + int(binary.BigEndian.Uint32(replies))
		command, data := replies[lengthBytes], bytes.ReplaceAll(replies[lengthBytes+1:end], []byte{0}, []byte{' '})
		switch replies = replies[end:]; command {
		case 'm':
			done = append(done, fmt.Sprint("remove ", data[3]))
		case 'i':
			done = append(done, strings.Join(strings.Fields(string(data)), " "))
		case 'y':
			done = append(done, string(data[:3]))
		case 'a':
			done = append(done, "accept")
		}
	}
	return strings.Join(done, "\n")
}

func offer(t testing.TB, address, message string) string {
	return converse(t, address, opening, packets(message), packet('E', ""))
}
