package play

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

const (
	postEvery     = 200 * time.Millisecond
	retryAfter    = 300 * time.Millisecond
	deferFor      = time.Second // which a 429 asks for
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

	// As in a mail queue, what a full node has deferred waits apart, and does not keep new mail from its first try.
	incoming, deferred tray
}

// A tray is letters that are posted in their order.
type tray struct {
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
		p.queue(p.mail[peer], &p.mail[peer].incoming, letter{s, peer == followed})
	}
}

func (p *player) queue(box *mailbox, t *tray, letters ...letter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = append(t.waiting, letters...)
	if t.tended {
		return
	}
	if t.tended = true; t == &box.deferred {
		p.net.Go(func() { p.tendDeferred(box) })
	} else {
		p.net.Go(func() { p.tend(box) })
	}
}

// tendDeferred is tend for the deferred letters. It makes one post at a time, so that the oldest are always first.
func (p *player) tendDeferred(box *mailbox) {
	t := &box.deferred
	for most := minPostItems; !p.audit.Load(); {
		t.mu.Lock()
		batch := slices.Clone(t.waiting[:min(len(t.waiting), most)])
		t.tended = len(batch) > 0
		t.mu.Unlock()
		if len(batch) == 0 || most == minPostItems && !p.net.Sleep(deferFor) {
			return
		}
		refused, _ := p.try(box, batch)
		if most = min(2*most, maxPostItems); len(refused) > 0 {
			most = minPostItems
		}
		t.mu.Lock()
		t.waiting = t.waiting[len(batch)-len(refused):]
		copy(t.waiting, refused)
		t.mu.Unlock()
	}
}

// tend posts a mailbox's incoming letters until there are none. What is left at the end of
// the watch stays undelivered, since nobody would be watching for the result.
func (p *player) tend(box *mailbox) {
	for !p.audit.Load() {
		batch, wait := box.incoming.take(p.net.Now(), box.sparing)
		switch {
		case len(batch) > 0:
			p.net.Go(func() { p.post(box, batch) })
		case wait == 0 || !p.net.Sleep(wait):
			return
		}
	}
}

// take returns letters to post now, or how long to wait, or neither if there are none.
func (t *tray) take(now history.Time, sparing bool) (batch []letter, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case len(t.waiting) == 0:
		t.waiting, t.tended = nil, false
		return nil, 0
	case now < t.nextPost:
		return nil, t.nextPost - now
	case t.open >= maxOpenPosts || t.open > 0 && t.wary == minPostItems:
		return nil, postEvery
	}
	n := min(len(t.waiting), cmp.Or(t.wary, maxPostItems))
	batch, t.waiting = t.waiting[:n:n], t.waiting[n:]
	t.open++
	if len(t.waiting) == 0 { // A backlog goes out without a pause.
		t.nextPost = now + postEvery
		if sparing && t.open > 1 {
			t.nextPost += postEvery
		}
	}
	return batch, 0
}

func (p *player) post(box *mailbox, batch []letter) {
	refused, full := p.try(box, batch)
	t, next := &box.incoming, &box.incoming
	t.mu.Lock()
	if t.open--; full {
		if t.nextPost = p.net.Now() + deferFor; !p.OneQueue {
			next = &box.deferred
		}
	} else if len(refused) == len(batch) {
		if t.nextPost = p.net.Now() + retryAfter; box.sparing {
			t.wary = minPostItems
		}
	} else if t.wary *= 2; t.wary >= maxPostItems {
		t.wary = 0
	}
	t.mu.Unlock()
	if len(refused) > 0 {
		p.queue(box, next, refused...)
	}
}

// try posts a batch, and returns the letters that the node did not accept, and whether that is because it is full.
func (p *player) try(box *mailbox, batch []letter) (refused []letter, full bool) {
	epochs := make([]uint64, len(batch))
	if !box.killed.Load() && !box.early.Load() {
		epochs, full = p.deliver(box.peer, batch)
	}
	for i, l := range batch {
		if epochs[i] == 0 {
			refused = append(refused, l)
		} else if l.followed {
			p.net.Go(func() { p.follow(holding{l.subject, box.peer, epochs[i]}) })
		}
	}
	return refused, full
}

// deliver makes one attempt. It returns each letter's first epoch of
// reporting, or 0 for one that the node did not accept.
func (p *player) deliver(peer int, batch []letter) (epochs []uint64, full bool) {
	items := make([]history.Item, len(batch))
	for i, l := range batch {
		items[i] = l.Item
	}
	epochs = make([]uint64, len(batch))
	sent := p.net.Now()
	got, err := p.net.Node(peer).Deliver(items)
	if errors.Is(err, ErrNotListening) {
		return epochs, false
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
	return epochs, err != nil && strings.Contains(err.Error(), client.Full)
}
