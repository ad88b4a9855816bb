// Package gateways stamps the lab's mail.
//
// Where a listing takes several sources, the copies of an item go through them in turn. So an item
// that has enough holders has enough sources too, as promise 1 assumes.
package gateways

import (
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Set is a network's sources. It is safe for concurrent use.
type Set struct {
	network      *sig.Network
	keys         []*sig.PrivateKey
	ticketSecret [32]byte

	mu sync.Mutex
	// next has, by fingerprint, the source of the next copy.
	next map[string]int
}

// New takes the keys of the first sources of genesis, in order.
func New(network *sig.Network, ticketSecret [32]byte, keys ...*sig.PrivateKey) *Set {
	return &Set{network: network, keys: keys, ticketSecret: ticketSecret, next: map[string]int{}}
}

// Stamp returns the evidence that a message was delivered to a peer at some time.
func (s *Set) Stamp(peer int, fingerprint []byte, at time.Time) []byte {
	source := evidence.Source{Index: s.turn(peer, fingerprint), TicketSecret: s.ticketSecret}
	source.Key = s.keys[source.Index]
	return source.Stamp(s.network, fingerprint, roster.ID(peer), at)
}

// turn begins by the peer's number, so that the machines of one run do not all begin alike.
func (s *Set) turn(peer int, fingerprint []byte) int {
	if len(s.keys) == 1 {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	turn, begun := s.next[string(fingerprint)]
	if !begun {
		turn = peer % len(s.keys)
	}
	s.next[string(fingerprint)] = (turn + 1) % len(s.keys)
	return turn
}
