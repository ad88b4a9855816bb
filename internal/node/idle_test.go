package node

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/node/access"
)

// pipes is a listener that needs no sockets, and so can run on synctest's clock.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error { close(p); return nil }
func (pipes) Addr() net.Addr { return &net.UnixAddr{} }

// To a node that was paused a connection has been idle, though a milter's message has waited in it. It may never have been used before.
func TestAConnectionIsServedAfterAPauseOfAnEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const epoch = 5 * time.Minute
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(2 * drain)
		defer stop()
		listener := make(pipes)
		go serve(ctx, listener, access.Gate{Token: "secret"}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), epoch, slog.New(slog.DiscardHandler))
		ours, theirs := net.Pipe()
		defer ours.Close()
		listener <- theirs
		answers := bufio.NewReader(ours)
		for _, state := range []string{"new", "used"} {
			time.Sleep(time.Minute + epoch) // The milter keeps it for a minute.
			if _, err := io.WriteString(ours, "GET / HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer secret\r\n\r\n"); err != nil {
				t.Fatalf("%s: %v", state, err)
			}
			if answer, err := http.ReadResponse(answers, nil); err != nil || answer.StatusCode != http.StatusOK {
				t.Fatalf("%s: %v, %v", state, answer, err)
			}
		}
	})
}
