package play

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

const (
	postEvery     = 200 * time.Millisecond
	retryAfter    = 300 * time.Millisecond
	maxPostItems  = 500
	minPostItems  = 16 // after a refusal: stamping a whole backlog for each try would take a tenth of the machine
	maxOpenPosts  = 8  // to one node; beyond that its mail waits for an answer
	minFollowGap  = 50 * time.Millisecond
	followPerPeer = 5 * time.Second // in a small network, about one report a peer in this time
)

// subject is an item, with its number in the history.
type subject struct {
	history.Item
	id history.ItemID
}

func (p *player) subject(scheme, fingerprint string) subject {
	scheme = p.schemeOf(scheme)
	return subject{history.Item{Scheme: scheme, Fingerprint: fingerprint}, p.rec.Item(scheme, fingerprint)}
}

// schemeOf fills in the scheme of a line that names none.
func (p *player) schemeOf(scheme string) string { return cmp.Or(scheme, p.head.Scheme) }

// letter is one delivery to one peer.
type letter struct {
	subject
	followed bool // its report is one of the sample
}

// mailbox is the mail that one node has yet to accept.
type mailbox struct {
	peer    int
	sparing bool
	// killed is here so that thousands of posts a second need not take the lock that the trace does.
	killed atomic.Bool
	// early is set until a newcomer's first epoch.
	early atomic.Bool

	mu       sync.Mutex
	waiting  []letter
	open     int  // posts without an answer yet
	wary     int  // if not 0, the most letters in a post; it doubles with each that is accepted
	tended   bool // a task is emptying it
	nextPost history.Time
}

// local returns those of the peers that run here.
func (p *player) local(peers []int) []int {
	return slices.DeleteFunc(slices.Clone(peers), func(peer int) bool { return p.mail[peer] == nil })
}

// offer queues a deliver line for those of its peers that run here.
func (p *player) offer(line trace.Line) {
	to := p.local(line.To)
	if len(to) == 0 {
		return
	}
	s := p.subject(line.Scheme, p.aimed(line).Deliver)
	p.rec.Offer(history.Offer{At: line.At(), Item: s.id, To: to})
	followed := p.noteOffer(s, to)
	for _, peer := range to {
		p.queue(p.mail[peer], letter{s, peer == followed})
	}
}

func (p *player) queue(box *mailbox, letters ...letter) {
	box.mu.Lock()
	defer box.mu.Unlock()
	box.waiting = append(box.waiting, letters...)
	if !box.tended {
		box.tended = true
		p.net.Go(func() { p.tend(box) })
	}
}

// tend posts a mailbox's letters until it is empty. What is left at the end of
// the watch stays undelivered, since nobody would be watching for the result.
func (p *player) tend(box *mailbox) {
	for !p.audit.Load() {
		batch, wait := box.take(p.net.Now())
		switch {
		case len(batch) > 0:
			p.net.Go(func() { p.post(box, batch) })
		case wait == 0 || !p.net.Sleep(wait):
			return
		}
	}
}

// take returns letters to post now, or how long to wait, or neither if there are none.
func (box *mailbox) take(now history.Time) (batch []letter, wait time.Duration) {
	box.mu.Lock()
	defer box.mu.Unlock()
	switch {
	case len(box.waiting) == 0:
		box.waiting, box.tended = nil, false
		return nil, 0
	case now < box.nextPost:
		return nil, box.nextPost - now
	case box.open >= maxOpenPosts || box.open > 0 && box.wary == minPostItems:
		return nil, postEvery
	}
	n := min(len(box.waiting), cmp.Or(box.wary, maxPostItems))
	batch, box.waiting = box.waiting[:n:n], box.waiting[n:]
	box.open++
	if len(box.waiting) == 0 { // A backlog goes out without a pause.
		box.nextPost = now + postEvery
		if box.sparing && box.open > 1 {
			box.nextPost += postEvery
		}
	}
	return batch, 0
}

func (p *player) post(box *mailbox, batch []letter) {
	epochs := make([]uint64, len(batch))
	if !box.killed.Load() && !box.early.Load() {
		epochs = p.deliver(box.peer, batch)
	}
	var refused []letter
	for i, l := range batch {
		if epochs[i] == 0 {
			refused = append(refused, l)
		} else if l.followed {
			p.net.Go(func() { p.follow(holding{l.subject, box.peer, epochs[i]}) })
		}
	}
	box.mu.Lock()
	box.open--
	if len(refused) == len(batch) {
		if box.nextPost = p.net.Now() + retryAfter; box.sparing {
			box.wary = minPostItems
		}
	} else if box.wary *= 2; box.wary >= maxPostItems {
		box.wary = 0
	}
	box.mu.Unlock()
	if len(refused) > 0 {
		p.queue(box, refused...)
	}
}

// deliver makes one attempt. It returns each letter's first epoch of
// reporting, or 0 for one that the node did not accept.
func (p *player) deliver(peer int, batch []letter) []uint64 {
	items := make([]history.Item, len(batch))
	for i, l := range batch {
		items[i] = l.Item
	}
	epochs := make([]uint64, len(batch))
	sent := p.net.Now()
	got, err := p.net.Node(peer).Deliver(items)
	if errors.Is(err, ErrNotListening) {
		return epochs
	}
	post := history.Post{Answer: p.answer(peer, sent, got.Standing, err)}
	for i, l := range batch {
		if err == nil && i < len(got.Results) && got.Results[i].Error == "" {
			post.Accepted = append(post.Accepted, l.id)
			epochs[i] = max(got.Results[i].ReportEpoch, 1)
		} else {
			post.Others = append(post.Others, l.id)
		}
	}
	p.rec.Post(post)
	return epochs
}
