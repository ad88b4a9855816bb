package sim

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/link"
	"tallyfold.org/tallyfold/internal/peer"
)

// Links behave as package link's do, over TCP: a lost packet stalls its stream,
// and a stream that stalls for long is reset.
const (
	retransmitAfter = 200 * time.Millisecond
	ackTimeout      = 4 * time.Second
	redialEvery     = time.Second
	// A patient kernel tries again at least each resendEvery, and for longer.
	patientAckTimeout, resendEvery = 20 * time.Second, time.Second
)

// end is one end of a connection.
type end struct {
	owner  *process
	peer   roster.ID
	other  *end
	closed bool

	lastArrival time.Duration // of what it has sent
	unread      int           // bytes that it has sent, and the other end has not taken

	held      [][]byte // sent into a cut
	heldSince time.Duration
	retryAt   time.Duration
}

// arrival is something on its way to an end.
type arrival struct {
	at    time.Duration
	to    *end
	kind  link.Kind
	frame []byte
}

// links is one process's side of the network.
type links struct {
	neighbours []roster.ID
	toward     []linkState // by peer
	open       []*end      // those whose Up the machine has seen
	inbox      []arrival   // in the order of sending
}

type linkState struct {
	allowed bool
	newest  *end // the machine may not know of it yet
	current *end // the one that the machine knows
	dialAt  time.Duration
}

func (p *process) setNeighbours(neighbours []peer.Neighbour) {
	for _, id := range p.neighbours {
		p.toward[id].allowed = false
	}
	p.neighbours = nil
	for _, n := range neighbours {
		p.neighbours = append(p.neighbours, n.ID)
		p.toward[n.ID].allowed = true
	}
	for _, l := range p.toward {
		if l.newest != nil && !l.allowed {
			l.newest.close()
		}
	}
}

// poll gives the machine what has arrived, and looks after its connections.
func (p *process) poll(now clock.Time) {
	waiting := p.inbox[:0]
	for _, a := range p.inbox {
		if a.at > p.world.now {
			waiting = append(waiting, a)
		} else if !a.to.closed {
			p.take(now, a)
		}
	}
	clear(p.inbox[len(waiting):])
	p.inbox = waiting

	p.open = slices.DeleteFunc(p.open, func(e *end) bool {
		e.retransmit()
		if e.closed {
			p.down(now, e)
		}
		return e.closed
	})
	for _, id := range p.neighbours {
		if l := &p.toward[id]; (l.newest == nil || l.newest.closed) && p.world.now >= l.dialAt {
			l.dialAt = p.world.now + p.world.between(retransmitAfter, redialEvery)
			p.dial(p.world.nodes[id])
		}
	}
}

func (p *process) take(now clock.Time, a arrival) {
	switch e := a.to; a.kind {
	case link.Up:
		p.down(now, p.toward[e.peer].current)
		p.toward[e.peer].current = e
		p.open = append(p.open, e)
		p.machine.LinkUp(now, e.peer)
	case link.Down:
		e.closed = true
	case link.Frame:
		e.other.unread -= len(a.frame)
		p.node.received += int64(len(a.frame))
		if err := p.machine.Receive(now, e.peer, a.frame); err != nil {
			p.world.malformed(e.other.owner.node, p.node, err)
		}
	}
}

// down tells the machine that a link is gone, if it knew of that link.
func (p *process) down(now clock.Time, e *end) {
	if e != nil && p.toward[e.peer].current == e {
		p.toward[e.peer].current = nil
		p.machine.LinkDown(now, e.peer)
	}
}

func (p *process) dial(to *node) {
	from, q := p.node, to.process
	if q == nil || to.paused || !q.toward[from.id].allowed || !p.world.reaches(from, to) || !p.world.reaches(to, from) {
		return
	}
	if old := q.toward[from.id].newest; old != nil {
		old.closed = true
	}
	near, far := &end{owner: p, peer: to.id}, &end{owner: q, peer: from.id}
	near.other, far.other = far, near
	p.toward[to.id].newest, q.toward[from.id].newest = near, far
	handshake := p.world.now + 3*p.world.latency(from, to)
	near.lastArrival, far.lastArrival = handshake, handshake
	near.transmit(link.Up, nil)
	far.transmit(link.Up, nil)
}

func (p *process) send(f peer.Frame) {
	e := p.toward[f.To].current
	if e == nil || e.closed {
		return
	}
	w := p.world
	if e.unread += len(f.Bytes); len(f.Bytes) > link.MaxFrameBytes || e.unread > link.MaxQueuedBytes || w.chance(w.weather.resets) {
		e.close()
		return
	}
	frame := slices.Clone(f.Bytes) // The receiver may keep it, and one frame can go to many.
	if len(e.held) == 0 && e.clear() {
		e.transmit(link.Frame, frame)
		return
	}
	if len(e.held) == 0 {
		e.heldSince, e.retryAt = w.now, w.now+retransmitAfter
	}
	e.held = append(e.held, frame)
}

// clear says whether packets get through to the other end's machine.
func (e *end) clear() bool { return e.owner.world.reaches(e.owner.node, e.other.owner.node) }

func (e *end) transmit(kind link.Kind, frame []byte) {
	w, to := e.owner.world, e.other.owner
	if e.other.closed { // It answers with a reset, which a one-way cut can swallow.
		if kind == link.Frame && e.other.clear() {
			e.owner.inbox = append(e.owner.inbox, arrival{at: max(w.now, e.other.lastArrival), to: e, kind: link.Down})
		}
		return
	}
	at := w.now + w.latency(e.owner.node, to.node)
	for wait := retransmitAfter; wait < ackTimeout && w.chance(w.weather.loss); wait *= 2 {
		at += wait
	}
	e.lastArrival = max(e.lastArrival, at)
	to.inbox = append(to.inbox, arrival{e.lastArrival, e.other, kind, frame})
}

// retransmit tries held frames again, backing off, until it gives the link up.
func (e *end) retransmit() {
	now := e.owner.world.now
	timeout, backoff := ackTimeout, now-e.heldSince
	if e.owner.node.patient {
		timeout, backoff = patientAckTimeout, min(backoff, resendEvery)
	}
	switch {
	case len(e.held) == 0 || e.closed:
	case now >= e.retryAt && e.clear():
		for _, frame := range e.held {
			e.transmit(link.Frame, frame)
		}
		e.held = nil
	case now-e.heldSince > timeout:
		e.close()
	case now >= e.retryAt:
		e.retryAt += backoff
	}
}

// close ends the connection here. The other end hears of it if packets get through.
func (e *end) close() {
	if !e.closed && e.clear() {
		e.transmit(link.Down, nil)
	}
	e.closed, e.held = true, nil
}
