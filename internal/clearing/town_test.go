package clearing

import (
	"crypto/sha1"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

const day = 24 * time.Hour

var start = rulestest.Start

func key(name string) string {
	sum := sha1.Sum([]byte(name))
	return string(sum[:])
}

// asks returns the request for one message with those keys.
func asks(life time.Duration, names ...string) (c Change) {
	c.Made, c.Until = start.Unix(), start.Add(life).Unix()
	for _, name := range names {
		c.Keys = append(c.Keys, key(name))
	}
	return c
}

func undoes(names ...string) Change { return Change{asks(day, names...).Request, true} }

// junk fills a member's plea.
func junk(name string) []Request {
	r := Request{Until: start.Add(day).Unix()}
	for i := range memberKeys {
		r.Keys = append(r.Keys, fmt.Sprintf("%25s%5d", name, i))
	}
	return []Request{r}
}

// A realm is a network with all its keys.
type realm struct {
	*rulestest.Network
	net   *sig.Network
	chain *roster.Chain
}

func newRealm(members int) *realm { return realmOf(rulestest.New(members)) }

func realmOf(n *rulestest.Network) *realm {
	return &realm{n, n.Version.Network, rulestest.Must(roster.NewChain(n.Genesis, n.Version.Network, n.Roster))}
}

func (r *realm) voices() *Voices { return NewVoices(r.Genesis, r.chain.Clone(), r.chain.Latest()) }

// next adds a roster version.
func (r *realm) next(changes ...func(*roster.Draft)) {
	last := r.chain.Latest()
	if err := r.chain.Add(rulestest.Must(r.Founded.Next(last, last.FromEpoch+10, changes...))); err != nil {
		panic(err)
	}
}

func (r *realm) member(id roster.ID) Author {
	return Author{r.net, Signer{Member: id}, r.Key(id), r.chain.Latest().Version}
}

func (r *realm) authority(i int) Author {
	k := r.Founded.Authorities[i]
	return Author{r.net, Signer{Authority: k.Public()}, k, r.chain.Latest().Version}
}

// plead revises a signer's plea in a book.
func plead(t testing.TB, b *Book, a Author, changes ...Change) *Plea {
	t.Helper()
	p, err := a.Revise(b.Plea(a.Signer), start, changes...)
	if err == nil {
		err = b.Put(p)
	}
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// A town runs a realm's exchanges on its real overlay, in virtual time. A frame takes a tick.
type town struct {
	*realm
	t     testing.TB
	now   time.Duration
	nodes []*resident
}

type resident struct {
	*Exchange
	id         roster.ID
	neighbours []roster.ID
	inbox      []letter
	cutOff     bool
	// A liar's say rewrites each frame that it sends, or drops it, and its act runs in each tick.
	liar bool
	say  func(frame []byte) []byte
	act  func(send func(roster.ID, []byte))

	received, sent int
}

type letter struct {
	from  roster.ID
	frame []byte
}

func newTown(t testing.TB, members int, sizes ...func(*roster.Sizes)) *town {
	w := &town{realm: realmOf(rulestest.New(members, sizes...)), t: t}
	layout, voices := overlay.New(w.net.ID, w.Roster), w.voices()
	for _, id := range w.Roster.IDs() {
		w.nodes = append(w.nodes, &resident{id: id, neighbours: layout.Neighbours(id), Exchange: NewExchange(w.net, NewBook(voices, start))})
	}
	for _, n := range w.nodes {
		n.Intact = true
		w.connect(n)
	}
	return w
}

// corrupt makes liars of the last third.
func (w *town) corrupt() []*resident {
	liars := w.nodes[len(w.nodes)-len(w.nodes)/3:]
	for _, n := range liars {
		n.liar = true
	}
	return liars
}

func (w *town) connect(n *resident) {
	w.disconnect(n)
	n.SetNeighbours(w.now, n.neighbours)
	for _, id := range n.neighbours {
		n.LinkUp(id)
		w.nodes[id].LinkUp(n.id)
	}
}

func (w *town) disconnect(n *resident) {
	n.inbox = nil
	for _, id := range n.neighbours {
		other := w.nodes[id]
		n.LinkDown(id)
		other.LinkDown(n.id)
		other.inbox = slices.DeleteFunc(other.inbox, func(l letter) bool { return l.from == n.id })
	}
}

func (w *town) wipe(n *resident) {
	n.Exchange = NewExchange(w.net, NewBook(n.book.Voices(), start))
	w.connect(n)
}

func (w *town) tick() {
	w.now += params.Tick
	for _, n := range w.nodes {
		for _, l := range n.inbox {
			n.received += len(l.frame)
			if err := n.Receive(w.now, l.from, l.frame); err != nil && !n.liar && !w.nodes[l.from].liar {
				w.t.Fatalf("node %d refused a frame of honest node %d: %v", n.id, l.from, err)
			}
		}
		n.inbox = nil
	}
	for _, n := range w.nodes {
		send := func(to roster.ID, frame []byte) {
			if n.sent += len(frame); frame != nil && n.links[to] != nil {
				w.nodes[to].inbox = append(w.nodes[to].inbox, letter{n.id, frame})
			}
		}
		n.Tick(w.now, n.cutOff, func(to roster.ID, frame []byte) {
			if n.say != nil {
				frame = n.say(frame)
			}
			send(to, frame)
		})
		if n.act != nil {
			n.act(send)
		}
	}
}

func (w *town) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.tick()
	}
}

// await returns how long it takes until every honest node says so of a key, and may answer.
func (w *town) await(name string, cleared bool, within time.Duration) time.Duration {
	w.t.Helper()
	began := w.now
	lags := func(n *resident) bool { return !n.liar && (n.Behind() || n.book.Cleared([]byte(key(name))) != cleared) }
	for slices.ContainsFunc(w.nodes, lags) {
		if w.tick(); w.now > began+within {
			w.t.Fatalf("after %v, node %d does not say that %s is cleared: %v", within, slices.IndexFunc(w.nodes, lags), name, cleared)
		}
	}
	return w.now - began
}

// askEnough has just enough honest members make a change, each at its own node.
func (w *town) askEnough(c Change) {
	for _, n := range w.nodes[:w.voices().Needed.Members] {
		plead(w.t, n.book, w.member(n.id), c)
	}
}

// traffic returns the most that any honest node receives and sends in a second, over some time.
func (w *town) traffic(d time.Duration) (received, sent int) {
	for _, n := range w.nodes {
		n.received, n.sent = 0, 0
	}
	w.run(d)
	for _, n := range w.nodes {
		if !n.liar {
			received, sent = max(received, n.received), max(sent, n.sent)
		}
	}
	return received / int(d.Seconds()), sent / int(d.Seconds())
}
