package milter

// This file recognises a message that comes to the milter again: from the end of the mail server's list of milters, or
// back from a content filter. It has then got past whatever was between.

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"time"
)

const (
	// A message is remembered for at least passedLife, unless more than maxPassed come in that time.
	passedLife = time.Hour
	maxPassed  = 50_000
)

// passage is one message's, through the milter.
type passage struct {
	// result is the value of our header, and author that of From.
	result, author  string
	queueID, client string
}

// queued keeps what other milters leave as it was.
func (p passage) queued() passage {
	return passage{result: p.result, queueID: p.queueID, client: p.client}
}

// reinjected keeps what a content filter leaves as it was.
func (p passage) reinjected() passage { return passage{result: p.result, author: p.author} }

// passed holds hashes of the latest passages. It is safe for concurrent use.
type passed struct {
	seed maphash.Seed

	mu           sync.Mutex
	newer, older map[uint64]bool
	turned       time.Time
}

func newPassed() *passed { return &passed{seed: maphash.MakeSeed()} }

func (all *passed) add(p passage) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.newer) >= 2*maxPassed || time.Since(all.turned) > passedLife {
		all.newer, all.older, all.turned = map[uint64]bool{}, all.newer, time.Now()
	}
	all.newer[maphash.Comparable(all.seed, p.queued())] = true
	all.newer[maphash.Comparable(all.seed, p.reinjected())] = true
}

// has says whether a message's header is one that we gave it. A stranger can copy the header and the author,
// but cannot choose a queue id, or connect from this machine.
func (all *passed) has(p passage) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	holds := func(p passage) bool {
		hash := maphash.Comparable(all.seed, p)
		return all.newer[hash] || all.older[hash]
	}
	client, _ := netip.ParseAddr(p.client)
	return p.queueID != "" && holds(p.queued()) || client.IsLoopback() && holds(p.reinjected())
}
