package milter

import (
	"errors"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
)

// failingListener gives each of its errors in turn, and a connection for nil.
type failingListener struct {
	net.Listener
	errs []error
}

func (l *failingListener) Accept() (net.Conn, error) {
	err := l.errs[0]
	l.errs = l.errs[1:]
	conn, _ := net.Pipe()
	return conn, err
}

func TestTheMilterOutlastsAShortageOfDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(&failingListener{errs: []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS, nil, net.ErrClosed}}, slog.New(slog.DiscardHandler))
		if _, err := g.Accept(); err != nil {
			t.Fatal(err)
		}
		if _, err := g.Accept(); !errors.Is(err, net.ErrClosed) {
			t.Errorf("once closed: %v", err)
		}
	})
}
