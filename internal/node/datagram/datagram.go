// Package datagram serves a protocol of one UDP question and one answer.
//
// However fast questions come, the rest of the process gets its turn, even on
// one thread. Questions that the server has no time for wait in the kernel,
// which drops them when its buffer is full.
package datagram

import (
	"context"
	"net"
	"net/netip"
	"runtime"

	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/internal/node/tick"
)

const (
	// MaxBytes is the longest question. A longer one is dropped.
	MaxBytes = 4096
	// batch is how many questions one system call fetches.
	batch = 32
	// bufferBytes holds the questions that come during a long tick. The kernel may grant less.
	bufferBytes = 4 << 20
)

// A Handler appends the answer to reply, or nothing if there is to be none.
// It is called from one goroutine, and must neither block nor keep its arguments.
type Handler func(reply, question []byte, from netip.Addr) []byte

// Listen opens a socket for Serve.
func Listen(address string) (*net.UDPConn, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	udp := conn.(*net.UDPConn)
	_ = udp.SetReadBuffer(bufferBytes) // The default does, except in bursts.
	return udp, nil
}

// Serve answers until ctx is done or the socket fails, and then closes it. It uses
// as many threads as Go is allowed, and makes a handler for each.
func Serve(ctx context.Context, conn *net.UDPConn, newHandler func() Handler) error {
	defer conn.Close()
	workers, ended := errgroup.WithContext(ctx)
	defer context.AfterFunc(ended, func() { conn.Close() })()
	for range runtime.GOMAXPROCS(0) {
		handle := newHandler()
		workers.Go(func() error { return work(conn, handle) })
	}
	if err := workers.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func work(conn *net.UDPConn, handle Handler) error {
	s, err := newSocket(conn)
	var turn tick.Turn
	for err == nil {
		var waited bool
		if waited, err = s.exchange(handle); waited {
			turn.Begin()
		} else {
			turn.Offer()
		}
	}
	return err
}
