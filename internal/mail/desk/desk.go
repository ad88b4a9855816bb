// Package desk is where a node meets mail filters that ask in one datagram and cannot wait.
//
// A lookup is answered at once, from the published list. A sighting is queued,
// and goes to the peer as a claim when the peer will take it: so it is not yet
// on disk when the filter has its answer. While the peer has no epoch or pushes
// back, the queue waits; once it is full, further sightings are dropped and counted.
//
// A Desk is safe for concurrent use.
package desk

import (
	"context"
	"errors"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/tick"
	"tallyfold.org/tallyfold/internal/peer"
)

const (
	// maxQueued is about four seconds of the largest relay's mail.
	maxQueued = 4096
	// maxRemembered bounds the memory of this epoch's sightings. When it is full it starts
	// again, and a repeat then costs the peer a signature, but still counts once.
	maxRemembered = 1 << 15
)

// Node is the running peer behind a desk.
type Node interface {
	Standing() (peer.Standing, clock.Time)
	List() *list.List
	Allowed(fingerprint []byte) bool
	With(func(now clock.Time, m peer.Machine))
}

// Verdict is what a node says of an item.
type Verdict struct {
	Epoch uint64
	// Stale says why the node does not know. The fields below are then zero.
	Stale string
	// Allowed is set if the item is listed, but the operator has overridden that.
	Allowed bool
	// Count is 0 unless the item is listed.
	Count     int
	CountedIn uint64
}

// Desk looks items up and passes sightings on.
type Desk struct {
	genesis *genesis.Genesis
	node    Node
	wanted  chan struct{}

	mu     sync.Mutex
	queue  []evidence.Item
	seen   map[evidence.Item]struct{}
	seenIn uint64 // the epoch, by the clock that dates claims
	counts struct{ lookups, stale, taken, repeated, dropped uint64 }
}

// New returns a desk, whose sightings wait until Run.
func New(g *genesis.Genesis, node Node) *Desk {
	return &Desk{genesis: g, node: node, wanted: make(chan struct{}, 1), seen: map[evidence.Item]struct{}{}}
}

// Standing is the part of a verdict that is the same for every item.
func (d *Desk) Standing() Verdict {
	standing, now := d.node.Standing()
	return Verdict{Epoch: standing.Epoch, Stale: standing.Stale(now)}
}

// Look says whether an item is listed.
func (d *Desk) Look(item evidence.Item) Verdict {
	v := d.Standing() // Before the list, or it could vouch for one that was incomplete.
	d.mu.Lock()
	d.counts.lookups++
	if v.Stale != "" {
		d.counts.stale++
	}
	d.mu.Unlock()
	if v.Stale != "" {
		return v
	}
	e, listed := d.node.List().Lookup(item)
	if v.Allowed = listed && d.node.Allowed(item.Fingerprint()); !v.Allowed {
		v.Count, v.CountedIn = e.Count, e.CountedIn
	}
	return v
}

// Sight notes that the relay has received an item, whose scheme is claim. It returns false if there was no room.
func (d *Desk) Sight(item evidence.Item) bool {
	_, now := d.node.Standing()
	d.mu.Lock()
	defer d.mu.Unlock()
	if epoch := d.genesis.EpochAt(now.Wall); epoch != d.seenIn || len(d.seen) >= maxRemembered {
		d.seenIn = epoch
		clear(d.seen)
	}
	if _, repeated := d.seen[item]; repeated {
		d.counts.repeated++
		return true
	}
	if len(d.queue) >= maxQueued {
		d.counts.dropped++
		return false
	}
	d.queue, d.seen[item] = append(d.queue, item), struct{}{}
	select {
	case d.wanted <- struct{}{}:
	default:
	}
	return true
}

// Run hands sightings to the peer until ctx is done, and then once more.
func (d *Desk) Run(ctx context.Context) {
	defer d.handOver()
	for {
		select {
		case <-d.wanted:
		case <-ctx.Done():
			return
		}
		for !d.handOver() {
			select {
			case <-time.After(peer.TickEvery): // The peer changes its mind no sooner.
			case <-ctx.Done():
				return
			}
		}
	}
}

// handOver returns false if the peer wants the rest of the queue later.
func (d *Desk) handOver() bool {
	var turn tick.Turn
	turn.Begin()
	for {
		item, ok := d.first()
		if !ok {
			return true
		}
		var err error
		d.node.With(func(now clock.Time, m peer.Machine) { _, err = m.Observe(now, item, nil) })
		if errors.Is(err, peer.ErrOverloaded) || errors.Is(err, peer.ErrNoEpoch) {
			return false
		}
		d.done(err == nil)
		turn.Offer()
	}
}

func (d *Desk) first() (evidence.Item, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.queue) == 0 {
		return "", false
	}
	return d.queue[0], true
}

// done takes the first sighting off the queue.
func (d *Desk) done(taken bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if taken {
		d.counts.taken++
	} else { // The disk has failed, or the peer has left the roster. The node says so elsewhere.
		d.counts.dropped++
		delete(d.seen, d.queue[0])
	}
	d.queue = d.queue[1:]
}

// Counters returns what the desk has done since it was made.
func (d *Desk) Counters() map[string]uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return map[string]uint64{
		"port_lookups":            d.counts.lookups,
		"port_stale_answers":      d.counts.stale,
		"port_sightings":          d.counts.taken,
		"port_sightings_repeated": d.counts.repeated,
		"port_sightings_dropped":  d.counts.dropped,
	}
}
