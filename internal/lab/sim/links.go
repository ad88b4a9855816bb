package sim

import (
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/link"
)

// Links behave as package link's do, over TCP: a lost packet stalls its stream,
// and a link on which nothing has come for a while is closed and dialled again.
const (
	retransmitAfter = 200 * time.Millisecond
	silenceTimeout  = 3 * time.Second
	stallTimeout    = 15 * time.Second // while the other machine acknowledges
	keepAliveEvery  = time.Second
	redialEvery     = time.Second
	// One tick takes only so much from a link, and a frame counts for a little more than its length.
	pollBudgetBytes, frameCostBytes = 256 << 10, 256
)

// end is one end of a connection.
type end struct {
	owner     *process
	near, far *node
	other     *end
	closed    bool
	pipe      *pipe // nil until bandwidth has been limited

	heardAt     time.Duration // when a keep-alive last came
	lastArrival time.Duration // of what it has sent
	unread      int           // bytes that it has sent, and the other end has not taken
	polledAt    time.Duration // when it last took a frame,
	polled      int           // and how much of its budget it used then

	held      [][]byte // sent into a cut
	heldSince time.Duration
	retryAt   time.Duration
}

// pipe holds the frames of one end while they take turns with other links'
// frames: first to leave their node, and then to enter the other.
type pipe struct{ leaving, entering user }

// arrival is something on its way to an end.
type arrival struct {
	at    time.Duration
	to    *end
	kind  link.Kind
	frame []byte
}

// links is one process's side of the network.
type links struct {
	neighbours  []roster.ID
	toward      map[roster.ID]*linkState // for every peer that has ever been a neighbour
	open        []*end                   // those whose Up the machine has seen
	inbox       []arrival                // in the order of sending
	nextArrival time.Duration            // the earliest in the inbox
	listenedAt  time.Duration            // when it last looked for silent links
	// unsettled is set while a link may need dialling, resending or reporting as down.
	unsettled bool
}

type linkState struct {
	allowed bool
	dials   bool // it has an address for the peer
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
		if p.toward[n.ID] == nil {
			p.toward[n.ID] = new(linkState)
		}
		l := p.toward[n.ID]
		l.allowed, l.dials = true, len(n.Addresses) > 0
	}
	p.closeLinks(func(l *linkState) bool { return !l.allowed })
	p.unsettled = true
}

// closeLinks closes the chosen ones, in the order of their peers.
func (p *process) closeLinks(chosen func(*linkState) bool) {
	for _, id := range slices.Sorted(maps.Keys(p.toward)) {
		if l := p.toward[id]; l.newest != nil && chosen(l) {
			l.newest.close()
		}
	}
}

// poll gives the machine what has arrived, in the order of sending, and looks after its connections.
func (p *process) poll(now clock.Time) {
	if p.world.now >= p.nextArrival {
		p.takeArrivals(now)
	}
	if p.world.now-p.listenedAt >= keepAliveEvery/2 {
		p.closeSilent()
	}
	if p.unsettled {
		p.settle(now)
	}
}

// closeSilent ends the links on which nothing has come. Keep-alives are not sent, but inferred:
// one comes from any process that is ticking, over a link that is in order.
func (p *process) closeSilent() {
	w := p.world
	p.listenedAt = w.now
	for _, e := range p.open {
		timeout := silenceTimeout
		if far := e.other; !far.closed && len(far.held) == 0 && far.clear() {
			if e.heardAt = max(e.heardAt, far.owner.tickedAt); len(e.held) == 0 {
				timeout = stallTimeout
			}
		}
		if w.now-e.heardAt >= timeout {
			e.close()
		}
	}
}

// takeArrivals goes through the whole inbox. That is quicker than keeping it in
// order of time, since it has only what is in flight, and much of that is due.
func (p *process) takeArrivals(now clock.Time) {
	all, rationed := p.inbox, p.node.hardware.cores.limited()
	p.inbox = p.inbox[:0]
	for _, a := range all {
		switch {
		case a.at > p.world.now:
			p.expect(a)
		case a.to.closed:
		case rationed && !a.to.hasBudgetFor(a.frame):
			p.expect(a)
		default:
			p.take(now, a)
		}
	}
	clear(all[len(p.inbox):])
}

// expect puts something in the inbox.
func (p *process) expect(a arrival) {
	if len(p.inbox) == 0 || a.at < p.nextArrival {
		p.nextArrival = a.at
	}
	p.inbox = append(p.inbox, a)
}

// hasBudgetFor spends some of this tick's budget for the link, if any is left.
// It keeps one neighbour from taking all of a node's CPU.
func (e *end) hasBudgetFor(frame []byte) bool {
	if now := e.owner.world.now; now != e.polledAt {
		e.polledAt, e.polled = now, max(0, e.polled-pollBudgetBytes)
	}
	if e.polled >= pollBudgetBytes {
		return false
	}
	e.polled += len(frame) + frameCostBytes
	return true
}

// settle resends what a cut has held up, reports the links that are gone, and dials those that are missing.
func (p *process) settle(now clock.Time) {
	w := p.world
	p.unsettled = false
	p.open = slices.DeleteFunc(p.open, func(e *end) bool {
		e.retransmit()
		if e.closed {
			p.down(now, e)
		}
		p.unsettled = p.unsettled || len(e.held) > 0
		return e.closed
	})
	for _, id := range p.neighbours {
		l := p.toward[id]
		if !l.dials || l.newest != nil && !l.newest.closed {
			continue
		}
		if p.unsettled = true; w.now >= l.dialAt {
			l.dialAt = w.now + w.between(retransmitAfter, redialEvery)
			p.dial(w.nodes[id])
		}
	}
}

func (p *process) take(now clock.Time, a arrival) {
	switch e := a.to; a.kind {
	case link.Up:
		p.down(now, p.toward[e.far.id].current)
		p.toward[e.far.id].current = e
		p.open, e.heardAt = append(p.open, e), p.world.now
		p.meter.charge(priceHandshake)
		p.machine.LinkUp(now, e.far.id)
	case link.Down:
		e.drop()
	case link.Frame:
		e.other.unread -= len(a.frame)
		p.node.received += int64(len(a.frame))
		p.meter.charge(priceFrameReceived + times(len(a.frame), priceByteReceived))
		if err := p.machine.Receive(now, e.far.id, a.frame); err != nil {
			p.world.malformed(e.far, p.node, err)
		}
	}
}

// down tells the machine that a link is gone, if it knew of that link.
func (p *process) down(now clock.Time, e *end) {
	if e != nil && p.toward[e.far.id].current == e {
		p.toward[e.far.id].current = nil
		p.machine.LinkDown(now, e.far.id)
	}
}

func (p *process) dial(to *node) {
	from, q := p.node, to.process
	if to.standIn {
		p.world.standIns.accept(p, to)
		return
	}
	if q == nil || to.paused || !p.world.reaches(from, to) || !p.world.reaches(to, from) {
		return
	}
	back := q.toward[from.id]
	if back == nil || !back.allowed {
		return
	}
	if back.newest != nil {
		back.newest.drop()
	}
	p.toward[to.id].newest, back.newest = p.connect(to, q)
}

// connect returns the ends of a new connection to a node's process.
func (p *process) connect(to *node, q *process) (near, far *end) {
	from := p.node
	both := &[2]end{{owner: p, near: from, far: to}, {owner: q, near: to, far: from}} // Side by side, for the processor's cache.
	near, far = &both[0], &both[1]
	near.other, far.other = far, near
	handshake := p.world.now + 3*p.world.latency(from, to)
	near.lastArrival, far.lastArrival = handshake, handshake
	near.transmit(link.Up, nil)
	far.transmit(link.Up, nil)
	return near, far
}

func (p *process) send(f peer.Frame) {
	l := p.toward[f.To]
	if l == nil || l.current == nil || l.current.closed {
		return
	}
	p.node.sent += int64(len(f.Bytes))
	if w := p.world; w.overhear != nil {
		w.overhear(w.Now(), p.node.id, f.To, f.Bytes)
	}
	l.current.send(f.Bytes)
}

func (e *end) send(bytes []byte) {
	w := e.owner.world
	if e.unread += len(bytes); len(bytes) > link.MaxFrameBytes || e.unread > link.MaxQueuedBytes || w.chance(w.weather.resets) {
		e.close()
		return
	}
	frame := slices.Clone(bytes) // The receiver may keep it, and one frame can go to many.
	if !w.narrow {
		e.offer(frame)
		return
	}
	if e.pipe == nil {
		e.pipe = &pipe{user{resource: &e.near.upload}, user{resource: &e.far.download}}
	}
	size := int64(len(frame) + packetOverhead)
	e.pipe.leaving.do(size, func() {
		e.pipe.entering.do(size, func() { e.offer(frame) })
	})
}

// offer transmits a frame that has had its share of bandwidth, or holds it for the length of a cut.
func (e *end) offer(frame []byte) {
	w := e.owner.world
	if len(e.held) == 0 && e.clear() {
		e.transmit(link.Frame, frame)
		return
	}
	if len(e.held) == 0 {
		e.heldSince, e.retryAt = w.now, w.now+retransmitAfter
	}
	e.held, e.owner.unsettled = append(e.held, frame), true
}

// clear says whether packets get through to the other end's machine.
func (e *end) clear() bool { return e.owner.world.reaches(e.near, e.far) }

func (e *end) transmit(kind link.Kind, frame []byte) {
	w := e.owner.world
	if e.other.closed { // It answers with a reset, which a one-way cut can swallow.
		if kind == link.Frame && e.other.clear() {
			e.owner.expect(arrival{at: max(w.now, e.other.lastArrival), to: e, kind: link.Down})
		}
		return
	}
	at := w.now + w.latency(e.near, e.far) + w.stall(e.near, e.far)
	e.lastArrival = max(e.lastArrival, at)
	e.other.owner.expect(arrival{e.lastArrival, e.other, kind, frame})
}

// retransmit tries held frames again, backing off.
func (e *end) retransmit() {
	now := e.owner.world.now
	switch {
	case len(e.held) == 0 || e.closed:
	case now >= e.retryAt && e.clear():
		for _, frame := range e.held {
			e.transmit(link.Frame, frame)
		}
		e.held = nil
	case now >= e.retryAt:
		e.retryAt += now - e.heldSince
	}
}

// close ends the connection here. The other end hears of it if packets get through.
func (e *end) close() {
	if !e.closed && e.clear() {
		e.transmit(link.Down, nil)
	}
	e.drop()
}

// drop ends the connection here, and tells nobody.
func (e *end) drop() {
	e.closed, e.held, e.owner.unsettled = true, nil, true
	if e.pipe != nil {
		e.pipe.leaving.abandon()
		e.pipe.entering.abandon()
	}
}
