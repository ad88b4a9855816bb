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
	"sync/atomic"
	"testing"
	"time"

	protocol "github.com/d--j/go-milter"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/scan"
)

const (
	text   = "Our warehouse must be empty by Friday, so every watch in it is yours for a tenth of its price, with free delivery to your door.\r\n"
	header = "From: Shop <shop@watches.example>\r\nTo: ada@relay.example\r\n"
	plain  = header + "\r\n" + text
)

func TestMain(m *testing.M) {
	protocol.LogWarning = func(string, ...any) {}
	m.Run()
}

// fakeNode gives every message the same finding, or fails.
type fakeNode struct {
	finding client.Finding
	err     error
	last    atomic.Pointer[client.Message]
}

func finding(status, scheme string) *fakeNode {
	return &fakeNode{finding: client.Finding{Status: status, Scheme: scheme}}
}

func (n *fakeNode) Status(context.Context) (client.Status, error) { return client.Status{}, n.err }

func (n *fakeNode) Judge(_ context.Context, m client.Message) (client.Judgement, error) {
	n.last.Store(&m)
	if len(m.Keys) == 0 {
		return client.Judgement{Finding: client.Finding{Status: client.Uncounted}}, n.err
	}
	return client.Judgement{Finding: n.finding}, n.err
}

func (n *fakeNode) Accepted(context.Context, client.Acceptance) (client.Standing, error) {
	return client.Standing{}, n.err
}

func failingDNS(context.Context, string) ([]string, error) {
	return nil, &net.DNSError{IsTimeout: true}
}

func configFor(node *fakeNode) Config {
	scanner := scan.New(scan.Config{Node: node, Timeout: time.Minute, LookupTXT: failingDNS})
	return Config{Scanner: scanner, Action: Reject, ClaimAction: Header, Log: slog.New(slog.DiscardHandler)}
}

// serve runs a milter until the test ends, and returns its address.
func serve(t testing.TB, c Config) string {
	dir, err := os.MkdirTemp("", "") // A socket's path must be shorter than a test's own folder.
	if err != nil {
		t.Fatal(err)
	}
	l, err := ListenUnix(filepath.Join(dir, "milter"))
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

func (*fakeNode) ReportSpam(context.Context, client.SpamReport) (client.SpamReceipt, error) {
	return client.SpamReceipt{Status: client.Uncounted}, nil
}

func listedAsSpam(scheme string) *fakeNode {
	return &fakeNode{finding: client.Finding{Status: client.Spam, Scheme: scheme, Count: 4}}
}

func (*fakeNode) Withdraw(context.Context, client.Withdrawal) (client.Withdrawn, error) {
	return client.Withdrawn{}, nil
}
