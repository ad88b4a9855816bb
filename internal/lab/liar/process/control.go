package process

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"slices"
)

// A Verb is something that is done to one liar of a host.
type Verb int

// The verbs. All but Start do nothing to a liar that is down.
const (
	Start Verb = iota
	Kill
	Pause
	Resume
	// Wire moves all of its links to sockets, for good, even while it is down.
	Wire
)

// A Call is what a Remote asks of a Host about one liar.
type Call struct {
	Liar int
	Verb Verb
}

// Remote is the other end of a host's control connection. It is safe for concurrent use.
type Remote struct {
	*rpc.Client
	mailroom mailroom
}

// NewRemote takes the connection over.
func NewRemote(control io.ReadWriteCloser) *Remote { return &Remote{Client: rpc.NewClient(control)} }

// Do returns once the verb has taken effect.
func (r *Remote) Do(liar int, verb Verb) error {
	return r.Call("Host.Do", Call{Liar: liar, Verb: verb}, new(bool))
}

// Ready says why a liar is stale or lacks links, or returns nil.
func (r *Remote) Ready(liar int) error { return r.Call("Host.Ready", Call{Liar: liar}, new(bool)) }

// Cut replaces the partition among the host's liars. Their sockets must be cut from outside.
func (r *Remote) Cut(sides [][]int) error { return r.Call("Host.Cut", sides, new(bool)) }

// Do answers [Remote.Do].
func (h *Host) Do(c Call, _ *bool) (err error) {
	switch t := h.tenants[c.Liar]; c.Verb {
	case Start:
		l, err := t.open() // The folder's lock refuses one that is running.
		if err != nil {
			return fmt.Errorf("starting liar %d: %w", c.Liar, err)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.life = l
	case Kill:
		var dead *life
		if t.with(func(l *life) { dead, t.life = l, nil }); dead != nil {
			h.board.change(&t.plug, func() { t.plug.dials, t.plug.paused = nil, false })
			h.board.poll(&t.plug)
			return dead.close()
		}
	case Pause, Resume:
		t.with(func(l *life) {
			l.paused = c.Verb == Pause
			h.board.change(&t.plug, func() { t.plug.paused = l.paused })
		})
	case Wire:
		h.board.change(&t.plug, func() { t.plug.wired = true })
		for _, other := range h.tenants {
			other.with(func(l *life) { l.rewire = true })
		}
	}
	return nil
}

// Ready answers [Remote.Ready].
func (h *Host) Ready(c Call, _ *bool) error {
	why := errors.New("it is down")
	h.tenants[c.Liar].with(func(l *life) {
		switch status, stale := l.Status(l.now()), l.Standing().Stale(l.now()); {
		case stale != "":
			why = fmt.Errorf("it is stale: %s", stale)
		case status.Linked < len(status.Neighbours):
			why = fmt.Errorf("it has %d of its %d links", status.Linked, len(status.Neighbours))
		default:
			why = nil
		}
	})
	return why
}

// Cut answers [Remote.Cut].
func (h *Host) Cut(sides [][]int, _ *bool) error {
	for i, t := range h.tenants {
		side := 1 + slices.IndexFunc(sides, func(side []int) bool { return slices.Contains(side, i) })
		h.board.change(&t.plug, func() { t.plug.side = side })
	}
	return nil
}
