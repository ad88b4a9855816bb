package api

// This file keeps a disk that hangs, and so a tick that does not end, from holding up clients for good.

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/node/access"
)

const (
	// maxRequests bounds the calls in progress that may wait, and apart from those the lookups. Further ones get a 429.
	maxRequests = 4096
	// usualPatience is how long a call may be held up, beyond what it waits for by design.
	usualPatience = 10 * time.Second
)

// Connections returns how many clients a node serves at once. The calls that may wait can take four fifths of those.
func Connections() int { return access.Places(maxRequests*5/4, 4) }

// callCounts has the calls in progress.
type callCounts struct {
	instant, waiting atomic.Int64
	maxWaiting       int64
}

// crowded says that only a quarter of the places is left. That is kept for calls whose end does not depend on the network.
func (c *callCounts) crowded() bool { return 4*c.waiting.Load() > 3*c.maxWaiting }

type servingKey struct{}

// BaseContext returns the one for a server whose calls are to be cut short when serving is done.
func BaseContext(serving context.Context) context.Context {
	return context.WithValue(serving, servingKey{}, serving)
}

// A detached context has a request's values, and ends only with the server.
type detached struct {
	context.Context
	values context.Context
}

func (d detached) Value(key any) any {
	if value := d.Context.Value(key); value != nil { // The cause of its end is among these.
		return value
	}
	return d.values.Value(key)
}

// call runs a route's handler.
func (s *server) call(rt route, r *http.Request) (any, error) {
	if rt.instant && rt.waits == 0 {
		defer s.calls.instant.Add(-1)
		if s.calls.instant.Add(1) > maxRequests {
			return nil, peer.ErrOverloaded
		}
		return rt.handle(s, r)
	}
	if s.calls.waiting.Add(1) > s.calls.maxWaiting {
		s.calls.waiting.Add(-1)
		return nil, peer.ErrOverloaded
	}
	// A request's own context ends when its client shuts the sending side, though it may still be reading.
	if serving, ok := r.Context().Value(servingKey{}).(context.Context); ok && !s.calls.crowded() {
		r = r.WithContext(detached{serving, r.Context()})
	}
	if rt.instant {
		defer s.calls.waiting.Add(-1)
		return rt.handle(s, r)
	}
	return s.callAside(rt, r)
}

// callAside gives a handler a goroutine of its own, since neither a lock nor a system call can be cancelled.
// If that is left behind it keeps its place among the calls, but not its connection.
func (s *server) callAside(rt route, r *http.Request) (any, error) {
	var body any
	var err error
	ended := make(chan string, 1) // with its panic, if it has one
	go func() {
		defer func() {
			s.calls.waiting.Add(-1)
			if failure := recover(); failure != nil {
				ended <- fmt.Sprintf("%v\n%s", failure, debug.Stack())
			}
			close(ended)
		}()
		growStack(0)
		body, err = rt.handle(s, r)
	}()
	// Patience is counted in turns, so that a pause of the whole process uses up only one.
	for left := rt.waits + usualPatience; left > 0; left -= time.Second {
		select {
		case failure, panicked := <-ended:
			if panicked {
				panic(failure)
			}
			return body, err
		case <-time.After(time.Second):
		}
	}
	return nil, refuse(cmp.Or(rt.heldUp, http.StatusTooManyRequests), "this node is held up, probably by its disk; try again shortly")
}

// growStack gives a new goroutine the stack that a call needs. To copy that later, when it is deep, costs as much as the call's JSON.
//
//go:noinline
func growStack(at int) byte {
	var frame [8 << 10]byte
	return frame[at]
}
