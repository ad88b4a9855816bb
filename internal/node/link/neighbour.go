package link

import (
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// A neighbour's link is down, waiting (conn is set, but the other end has not
// yet said that it uses it too) or up.
//
// Both ends dial, since only the one that restarted knows that it is back. So
// a second connection may come while there is one. It waits as the challenger,
// and takes over only if the first ends or falls silent: a dead connection is
// replaced, yet two programs with one key cannot keep ousting each other.
type neighbour struct {
	id        roster.ID
	addresses []string
	protocol  int // of its last link, or the newest that it offered when it was last refused

	conn    *conn
	up      bool
	upSince time.Time
	due     bool // it is in Mesh.due

	challenger   *conn
	challengedAt time.Time

	dialling bool
	dials    int // picks the address
	dialAt   time.Time
	backoff  time.Duration
}

// welcome takes the result of a dial or of an incoming handshake.
func (m *Mesh) welcome(a arrival, now time.Time) {
	if n := a.dialled; n != nil {
		n.dialling = false
		// Silence may be a partition, whose end neither side would be told of;
		// so the lower id dials again a second after its last try began. If both
		// did, a heal would cost two handshakes a link. Any other failure came
		// from a machine that will dial us when it is well.
		if !a.silence {
			n.backOff(now)
		} else if m.credentials.Load().self > n.id {
			n.dialAt = now.Add(rand.N(deferRedial) + deferRedial)
		}
	}
	c := a.conn
	if c == nil {
		return
	}
	m.stats.Handshakes++
	switch n := m.neighbours[c.peer]; {
	case !m.admits(c):
		m.drops.count(nil, errStranger)
		c.close()
	case n.conn == nil:
		m.adopt(n, c)
	default:
		m.challenge(n, c, now)
	}
}

func (m *Mesh) challenge(n *neighbour, c *conn, now time.Time) {
	if n.challenger == nil {
		n.challengedAt = now
	}
	m.dismissChallenger(n)
	n.challenger, m.unsettled[n.id] = c, n
	// When both ends dial at once each may have adopted a different connection.
	// They agree on the one that the lower id dialled.
	if m.dialledByLower(c) && !m.dialledByLower(n.conn) {
		m.drop(n, errDuplicate)
	} else {
		m.send(n, signalHere, nil) // A machine that has forgotten the connection now resets it.
	}
}

func (m *Mesh) dialledByLower(c *conn) bool {
	return c.outgoing == (m.credentials.Load().self < c.peer)
}

func (m *Mesh) dismissChallenger(n *neighbour) {
	if n.challenger != nil {
		m.drops.count(nil, errDuplicate)
		n.challenger.close()
		n.challenger = nil
	}
}

// adopt reads nothing, so a link's Up comes in a later Poll than its last Down.
// Otherwise an answer to the old link's frames could go out on the new one.
func (m *Mesh) adopt(n *neighbour, c *conn) {
	n.conn, n.protocol, c.heardAt = c, c.protocol, time.Now()
	if err := m.poller.watch(c.socket.fd, n.id); err != nil {
		m.drop(n, err)
		return
	}
	m.markDue(n) // Something may have come since the handshake.
	m.send(n, signalHere, nil)
}

// heard notes a message on n's connection.
func (m *Mesh) heard(n *neighbour) {
	m.dismissChallenger(n)
	if !n.up {
		n.up, n.upSince = true, time.Now()
		m.stats.Links++
		m.events = append(m.events, Event{Peer: n.id, Kind: Up})
	}
}

// keepAlive ends a connection that has gone silent, and keeps a quiet one from seeming so.
func (m *Mesh) keepAlive(n *neighbour, now time.Time) {
	if n.conn == nil {
		return
	}
	switch silent := now.Sub(n.conn.heardAt); {
	case silent >= stallTimeout, silent >= silenceTimeout && isCut(n.conn.socket.fd),
		n.challenger != nil && max(silent, now.Sub(n.challengedAt)) >= silenceTimeout:
		m.drop(n, errSilent)
	case !now.Before(n.conn.hereAt):
		m.send(n, signalHere, nil)
	}
}

// drop ends n's connection, and leaves it to settle to find another.
func (m *Mesh) drop(n *neighbour, why error) {
	m.drops.count(why, errClosed)
	n.conn.close()
	now := time.Now()
	if n.up {
		m.stats.Links--
		m.events = append(m.events, Event{Peer: n.id, Kind: Down})
	}
	if n.up && now.Sub(n.upSince) >= steadyAfter {
		// The lower id goes first, which mostly saves a second handshake.
		n.backoff, n.dialAt = 0, now
		if m.credentials.Load().self > n.id {
			n.dialAt = now.Add(2 * minRedial)
		}
	}
	n.conn, n.up, m.unsettled[n.id] = nil, false, n
}

// settle does what n's link is waiting for, if the time has come.
func (m *Mesh) settle(n *neighbour, now time.Time) {
	switch {
	case n.conn == nil && n.challenger != nil:
		c := n.challenger
		n.challenger = nil
		m.adopt(n, c)
	case n.challenger == nil && (n.conn != nil || len(n.addresses) == 0):
		delete(m.unsettled, n.id)
	case n.conn == nil && !n.dialling && !now.Before(n.dialAt) && m.mayDial > 0:
		m.mayDial--
		address := n.addresses[n.dials%len(n.addresses)]
		n.dialling, n.dials, n.dialAt = true, n.dials+1, now.Add(time.Second)
		m.stats.Dials++
		m.workers.Go(func() { m.dial(n, address) })
	}
}

// backOff puts off the next dial, by a random part too so that a crowd spreads out.
func (n *neighbour) backOff(now time.Time) {
	n.backoff = min(max(2*n.backoff, minRedial), maxRedial)
	n.dialAt = now.Add(n.backoff/2 + rand.N(n.backoff/2))
}
