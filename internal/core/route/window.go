package route

import (
	"bytes"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// A window bounds the bytes that are on their way down one link. A heartbeat's echo shows that all
// before it has arrived. A slow echo shows a queue, on either end's line or at the far end's
// processor, and narrows the window. So the queue forms here, where heartbeats pass it and it can be fair.
//
// It is shared among kinds of message by the weights of their classes, and within a kind among lengths.
// All loud messages together have one share, of the least weight.
type window struct {
	// flying is the bytes that are on their way. Those that no heartbeat has followed yet are unmarked, and the rest are in flights.
	size, flying, unmarked int
	// yielding is the part of size that a backlog should use. It narrows at a far shorter queue, over the quickest echo, so that size need not.
	yielding int
	quickest time.Duration
	// queuesUntil is a while after it last did.
	queuesUntil time.Duration
	// turn is how much may be sent in order though messages wait.
	turn int
	// asked is how many of those flights want an echo.
	asked int
	// fullUntil is set when an echo is slow, or a message has waited as long for room.
	fullUntil time.Duration
	// queued is how long the last message waited for room.
	queued  time.Duration
	flights flow.FIFO[flight]
	waiting flow.Fair[parcel]
	dropped uint64
}

type parcel struct {
	wire.Message
	since time.Duration
}

// A flight is the bytes that went before a heartbeat, which had this clock reading.
type flight struct {
	reading uint64
	bytes   int
	urgent  bool
}

// A new link starts narrow, since after a cut all of a peer's links have much to bring at once.
// It widens to usualWindow with any traffic, faster until it has been full, and beyond that only while messages wait.
const (
	firstWindow   = params.Window / 16
	usualWindow   = params.Window / 4
	leastYielding = params.LeastWindow / 4
)

func newWindow() window {
	return window{size: firstWindow, yielding: firstWindow / 2, quickest: forever, waiting: *flow.NewFair[parcel](params.WaitingBytes / 4)}
}

const headerBytes = 16

// wireBytes is about what a message takes on the wire.
func wireBytes(m *wire.Message) int { return headerBytes + len(m.Body) }

// admit says whether a message may go now. Otherwise it waits. Gossip always goes:
// it is short, and comparing relies on a link to lose none of it, and to keep its order.
func (w *window) admit(now time.Duration, m *wire.Message) bool {
	if params.ClassOf(params.QueuedAs(*m)).Name == params.Gossip {
		return true
	}
	if w.waiting.Len() == 0 && w.flying < w.size {
		w.fly(m)
		w.queued = 0
		return true
	}
	if keepsCurrent(m) && w.flying < w.size+2*params.LeastWindow {
		w.fly(m)
		return true
	}
	p := parcel{*m, now}
	if p.Routed { // Its body may only be lent.
		p.Body = bytes.Clone(p.Body)
	}
	share, _ := shareOf(p.Message)
	w.dropped += uint64(len(w.waiting.Push(share, p, flow.Overhead+len(p.Body))))
	return false
}

// keepsCurrent says whether a message is short, and may be a step towards a head or a pulse. Those have a little more room: a head takes
// six hops, and would otherwise wait for an echo on each.
func keepsCurrent(m *wire.Message) bool {
	return m.Kind.In(wire.Head, wire.HeadVotes, wire.Proposal, wire.Vote, wire.Update) && !m.Loud && len(m.Body) <= params.LeastWindow/4
}

// shareOf returns the share of a window that a message waits for, and that share's weight.
func shareOf(m wire.Message) (share flow.Sender, weight int) {
	if m.Loud {
		return flow.Sender{Link: roster.ID(params.Loud), Seat: int(m.Kind)}, params.ClassOf(params.Loud).Weight
	}
	return flow.Sender{Link: roster.ID(m.Kind), Seat: flow.ByLength(len(m.Body))}, max(1, params.ClassOf(params.QueuedAs(m)).Weight)
}

func (w *window) noteWait(now, waited, slow time.Duration) {
	if waited > slow {
		w.fullUntil = now + 2*params.Heartbeat
	}
}

func (w *window) fly(m *wire.Message) {
	w.flying += wireBytes(m)
	w.unmarked += wireBytes(m)
}

// release sends what waits, while there is room. It drops what has waited so long that its sender has moved on.
func (w *window) release(now, slow time.Duration, send func(wire.Message)) {
	for w.waiting.Len() > 0 && w.flying < w.size {
		p := w.waiting.Pop()
		w.queued = now - p.since
		w.noteWait(now, w.queued, slow)
		if now-p.since > params.Lag {
			w.dropped++
			continue
		}
		_, weight := shareOf(p.Message)
		w.waiting.Charge(int64(wireBytes(&p.Message) / weight))
		w.fly(&p.Message)
		p.Lazy = false // Its slot may have passed.
		send(p.Message)
	}
}

// wantsEcho says whether a frame should go at once, and be echoed at once, so that the window does not close.
// A narrowed window asks once in a round trip, or slow echoes would make more frames, and those slower echoes.
func (w *window) wantsEcho() bool {
	return w.unmarked > 0 && w.flying >= w.size/4 && (w.asked == 0 || w.size >= firstWindow)
}

// mark notes that a heartbeat is leaving, and says whether it wants an echo.
func (w *window) mark(reading uint64) (urgent bool) {
	if urgent = w.wantsEcho(); w.unmarked > 0 {
		w.flights.Push(flight{reading, w.unmarked, urgent})
		if w.unmarked = 0; urgent {
			w.asked++
		}
	}
	return urgent
}

// echoed takes the echo of a heartbeat, and how long that was on its way there and back.
// It returns the round trip of what went before the heartbeat, which may be longer.
func (w *window) echoed(reading uint64, now, trip, slow time.Duration) (waited time.Duration) {
	arrived, waited := 0, trip
	for w.flights.Len() > 0 && w.flights.Front().reading <= reading {
		f := w.flights.Pop()
		// If a later heartbeat was echoed instead, it caught up with this one in a queue.
		if arrived += f.bytes; f.urgent {
			w.asked--
			waited = max(waited, trip+time.Duration(reading-f.reading)*time.Millisecond)
		}
	}
	w.flying -= arrived
	switch {
	case waited > slow:
		w.size = max(params.LeastWindow, w.size/2)
	case w.size < usualWindow && w.fullUntil == 0 && waited < slow/3:
		w.size = min(usualWindow, w.size+arrived)
	case w.size < usualWindow || w.waiting.Len() > 0:
		w.size = min(params.Window, w.size+arrived/4)
	}
	w.quickest = min(w.quickest, waited)
	if waited-w.quickest > slow-params.SlowEcho*2/3 {
		w.yielding, w.queuesUntil = max(leastYielding, w.yielding/2), now+params.PressedFor
	} else {
		w.yielding += arrived / 2
	}
	w.yielding, w.turn = min(w.yielding, w.size/2), min(w.turn+arrived/2, w.size/2)
	return waited
}
