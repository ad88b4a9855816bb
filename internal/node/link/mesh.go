package link

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// A Mesh is one peer's links.
type Mesh struct {
	// Shared with the goroutines that dial, accept and shake hands.
	ctx         context.Context
	cancel      context.CancelFunc
	workers     sync.WaitGroup
	listener    net.Listener // nil for a follower
	dialer      dialer
	network     *sig.Network
	newest      int // protocol version
	guests      guests
	passes      passes
	sealAfter   func(version uint64) []byte
	credentials atomic.Pointer[credentials]
	arrivals    chan arrival
	crossings   crossings
	drops       dropCounts

	mu         sync.Mutex
	accepting  bool
	renewing   []roster.ID // those whose links may still rest on our former key
	neighbours map[roster.ID]*neighbour
	unsettled  map[roster.ID]*neighbour // those with a dial or a challenge to see to
	due        []*neighbour             // those to read and flush in the next Poll
	polledAt   time.Time
	lookedAt   time.Time // for silent links
	mayDial    int       // so many more in this Poll
	poller     poller
	buffers    buffers
	events     []Event // for the next Poll to deliver
	polled     []Event // by the last
	stats      Stats

	noting sync.Mutex
	note   Note // the last that it signed
}

// Listen opens the port. Connections wait there until both SetIdentity and
// SetNeighbours have been called.
func Listen(cfg Config) (*Mesh, error) {
	m := &Mesh{
		dialer:  dialer{ports: cfg.DialPorts},
		network: sig.NewNetwork(cfg.Network),
		newest:  NewestProtocol,
		guests:  guests{files: cfg.Files, contacts: cfg.Contacts, offered: cfg.Offered, past: cfg.Past, visit: guestVisit, budget: rate.NewLimiter(guestBytesPerSecond, guestBytesPerSecond/16)},
		passes: passes{
			enrolled: cfg.Enrolled, turns: turns{of: map[roster.ID]*turn{}}, pastTurns: turns{of: map[roster.ID]*turn{}},
			places: make(chan struct{}, MaxGuests), budget: rate.NewLimiter(guestBytesPerSecond, guestBytesPerSecond/16),
		},
		sealAfter:  cfg.SealAfter,
		arrivals:   make(chan arrival, maxArrivals),
		neighbours: map[roster.ID]*neighbour{},
		unsettled:  map[roster.ID]*neighbour{},
	}
	if err := m.poller.open(); err != nil {
		return nil, fmt.Errorf("link: %w", err)
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.credentials.Store(&credentials{})
	if err := m.listen(cfg.Address); err != nil {
		return nil, errors.Join(fmt.Errorf("link: %w", err), m.Close())
	}
	return m, nil
}

func (m *Mesh) listen(address string) (err error) {
	if address == "" {
		// A follower is nobody, so any key will do.
		key, err := sig.Generate(rand.Reader)
		if err == nil {
			m.SetIdentity(0, key)
		}
		return err
	}
	listen := net.ListenConfig{KeepAlive: -1}
	listen.SetMultipathTCP(false)
	if m.listener, err = listen.Listen(m.ctx, "tcp", address); err != nil {
		return err
	}
	if local := m.listener.Addr().(*net.TCPAddr); !local.IP.IsUnspecified() {
		m.dialer.from = net.TCPAddr{IP: local.IP, Zone: local.Zone}
	}
	return nil
}

// Addr returns the address that the mesh listens on.
func (m *Mesh) Addr() net.Addr { return m.listener.Addr() }

// SetIdentity says who we are in new handshakes. Links outlast a change of
// key for as long as the other end admits the old one.
func (m *Mesh) SetIdentity(id roster.ID, key *sig.PrivateKey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := *m.credentials.Load()
	if next.key != nil && next.key.Public() != key.Public() {
		m.renewing = slices.Collect(maps.Keys(m.neighbours))
	}
	next.self, next.key, next.certificate = id, key, selfSigned(key.Std())
	m.credentials.Store(&next)
}

// SetNeighbours replaces the list of neighbours, and ends each link whose key is no longer on it.
func (m *Mesh) SetNeighbours(list []Neighbour) {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := *m.credentials.Load()
	next.admitted = map[sig.PublicKey]roster.ID{}
	old := m.neighbours
	m.neighbours = make(map[roster.ID]*neighbour, len(list))
	for _, listed := range list {
		n := old[listed.ID]
		if n == nil {
			// A juror's links are all wanted at both ends at once, and would each cost two handshakes.
			if n = (&neighbour{id: listed.ID}); len(old) > 0 && next.self > n.id {
				n.dialAt = time.Now().Add(2 * minRedial)
			}
		}
		n.addresses = slices.Clone(listed.Addresses)
		m.neighbours[n.id], m.unsettled[n.id] = n, n
		for _, key := range listed.Keys {
			next.admitted[key] = n.id
		}
	}
	m.credentials.Store(&next)
	for id, n := range old {
		m.expel(n)
		if n.conn != nil && n.conn.outgoing && len(n.addresses) == 0 {
			m.drop(n, errClosed) // It may still dial us, but we no longer want it.
		}
		if m.neighbours[id] == nil {
			delete(m.unsettled, id)
		}
	}
}

// expel ends those of a neighbour's connections that would no longer be admitted.
func (m *Mesh) expel(n *neighbour) {
	if n.challenger != nil && !m.admits(n.challenger) {
		m.dismissChallenger(n)
	}
	if n.conn != nil && !m.admits(n.conn) {
		m.drop(n, errStranger)
	}
}

func (m *Mesh) admits(c *conn) bool {
	known := m.credentials.Load()
	id, ok := known.admitted[c.key]
	return ok && id == c.peer && c.protocol >= known.leastProtocol
}

// Poll calls handle for all that has happened since the last Poll. handle may
// call the mesh's other methods. Only one Poll may run at a time.
func (m *Mesh) Poll(handle func(Event)) {
	for _, event := range m.advance() {
		handle(event)
	}
}

// renewOne ends one link that was made with our former key. Neighbours will stop accepting
// that key, all at the same moment, and a node with no links is stale.
func (m *Mesh) renewOne() {
	if len(m.renewing) == 0 {
		return
	}
	if n := m.neighbours[m.renewing[0]]; n != nil && n.conn != nil {
		m.drop(n, errReset)
	}
	m.renewing = m.renewing[1:]
}

func (m *Mesh) advance() []Event {
	m.mu.Lock()
	defer m.mu.Unlock()
	if known := m.credentials.Load(); known.certificate == nil || known.admitted == nil || m.ctx.Err() != nil {
		return nil
	}
	if !m.accepting && m.listener != nil {
		m.accepting = true
		m.workers.Go(m.accept)
	}
	now := time.Now() // Before reading, so that a pause of our own never passes for a neighbour's silence.
	m.polledAt, m.buffers.opened = now, m.buffers.opened[:0]
	m.serveDue()
	m.renewOne()
	if now.Sub(m.lookedAt) >= lookEvery {
		m.lookedAt = now
		for _, n := range m.neighbours {
			m.keepAlive(n, now)
		}
	}
	for range len(m.arrivals) {
		m.welcome(<-m.arrivals, now)
	}
	m.mayDial = pollDials
	for _, n := range m.unsettled {
		m.settle(n, now)
	}
	clear(m.polled)
	m.polled, m.events = m.guests.poll(m.events), m.polled[:0]
	return m.polled
}

// serveDue visits only the links that have work, so that a quiet one costs no system call.
func (m *Mesh) serveDue() {
	m.poller.ready(func(id roster.ID, ended bool) {
		if n := m.neighbours[id]; n != nil && n.conn != nil {
			n.conn.ended = ended
			m.markDue(n)
		}
	})
	count := len(m.due) // Those marked from here on are for the next Poll.
	for _, n := range m.due[:count] {
		n.due = false
		if n.conn != nil {
			m.receive(n)
		}
		if n.conn != nil {
			m.wrote(n, n.conn.socket.flush())
		}
	}
	m.due = slices.Delete(m.due, 0, count)
}

func (m *Mesh) markDue(n *neighbour) {
	if !n.due {
		n.due, m.due = true, append(m.due, n)
	}
}

// receive turns what has come from n into events.
func (m *Mesh) receive(n *neighbour) {
	err := n.conn.receive(&m.buffers, m.polledAt, func(_ uint32, frame []byte) {
		m.heard(n)
		if frame != nil {
			m.stats.FramesReceived++
			m.stats.BytesReceived += uint64(len(frame))
			m.events = append(m.events, Event{Peer: n.id, Kind: Frame, Frame: frame})
		}
	})
	if err != nil {
		m.drop(n, err)
	}
}

// Send sends a frame if the link is up, and does not keep it. A frame over
// MaxFrameBytes, or one that overfills the queue, resets the link.
func (m *Mesh) Send(to roster.ID, frame []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch n := m.neighbours[to]; {
	case to >= FirstGuest:
		m.guests.send(to, frame)
	case n == nil || !n.up:
	case len(frame) > MaxFrameBytes:
		m.drop(n, errMalformed)
	default:
		m.stats.FramesSent++
		m.stats.BytesSent += uint64(len(frame))
		m.send(n, uint32(len(frame)), frame)
	}
}

func (m *Mesh) send(n *neighbour, header uint32, frame []byte) {
	if n.conn.hereAt = m.polledAt.Add(heartbeatEvery); frame != nil {
		n.conn.hereAt = m.polledAt.Add(afterFrame)
	}
	m.wrote(n, n.conn.send(&m.buffers, header, frame))
}

func (m *Mesh) wrote(n *neighbour, err error) {
	if err != nil {
		m.drop(n, err)
	} else if c := n.conn; len(c.socket.out) > 0 || c.spent >= pollBudgetBytes || c.ended {
		m.markDue(n)
	}
}

// Reset ends the link to a neighbour. A new one follows.
func (m *Mesh) Reset(id roster.ID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.neighbours[id]; n != nil && n.conn != nil {
		m.drop(n, errReset)
	}
}

// Stats returns the counters.
func (m *Mesh) Stats() Stats {
	m.mu.Lock()
	defer m.mu.Unlock()
	stats := m.stats
	stats.Followers = m.guests.count()
	stats.Drops = make(map[string]uint64, reasons)
	for why := range reasons {
		stats.Drops[why.Error()] = m.drops[why].Load()
	}
	return stats
}

// Close ends every connection and goroutine. No event follows.
func (m *Mesh) Close() error {
	m.mu.Lock()
	closed := m.ctx.Err() != nil
	m.cancel()
	m.mu.Unlock()
	if closed {
		return nil
	}
	err := m.poller.close()
	if m.listener != nil {
		err = errors.Join(err, m.listener.Close())
	}
	m.workers.Wait()
	m.SetNeighbours(nil)
	m.mu.Lock()
	defer m.mu.Unlock()
	for range len(m.arrivals) {
		if a := <-m.arrivals; a.conn != nil {
			a.conn.close()
		}
	}
	return err
}
