package process

import (
	"slices"
	"sync"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/link"
)

// A board links the liars of one host through memory. Its links keep the promises of package link, but one
// goes down as soon as an end is paused or cut off: liars have no need to learn that of each other from silence.
type board struct {
	mu    sync.Mutex
	plugs map[roster.ID]*plug // The set never changes.
}

// A plug is one liar's end of all its links on a board. The board's lock guards it.
type plug struct {
	id roster.ID
	// dials has its neighbours, and whether it wants a link to each or only accepts one. It is nil while the liar is down.
	dials  map[roster.ID]bool
	paused bool
	side   int // of a partition, from 1
	// wired has all its links go through sockets, where a twin can compete for them.
	wired bool

	// up has its links, and whether it has been told of each. Until then, what it sends is meant for an earlier one.
	up          map[roster.ID]bool
	inbox, read inbox
}

type inbox struct {
	events []link.Event
	frames []byte
}

// change applies an edit to a plug, and brings its links up or down to match.
func (b *board) change(p *plug, edit func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	edit()
	for _, q := range b.plugs {
		if _, isUp := p.up[q.id]; isUp != p.reaches(q) {
			p.toggle(q.id)
			q.toggle(p.id)
		}
	}
}

func (p *plug) reaches(q *plug) bool {
	dials, accepts := p.dials[q.id]
	isDialled, isAccepted := q.dials[p.id]
	cut := p.side != q.side && p.side != 0 && q.side != 0
	return p != q && accepts && isAccepted && (dials || isDialled) && !cut && !p.paused && !q.paused && !p.wired && !q.wired
}

func (p *plug) toggle(id roster.ID) {
	e := link.Event{Peer: id, Kind: link.Up}
	if _, isUp := p.up[id]; isUp {
		e.Kind = link.Down
		delete(p.up, id)
	} else {
		p.up[id] = false
	}
	p.inbox.events = append(p.inbox.events, e)
}

// setNeighbours returns those that need sockets.
func (b *board) setNeighbours(p *plug, all []peer.Neighbour) (far []link.Neighbour) {
	b.change(p, func() {
		p.dials = map[roster.ID]bool{}
		for _, n := range all {
			if q := b.plugs[n.ID]; q == nil || q.wired || p.wired {
				far = append(far, link.Neighbour(n))
			} else {
				p.dials[n.ID] = len(n.Addresses) > 0
			}
		}
	})
	return far
}

// poll returns all that has happened since the last call. It is the caller's until the next.
func (b *board) poll(p *plug) []link.Event {
	b.mu.Lock()
	defer b.mu.Unlock()
	p.read, p.inbox = p.inbox, inbox{p.read.events[:0], p.read.frames[:0]}
	for _, e := range p.read.events {
		if _, isUp := p.up[e.Peer]; e.Kind == link.Up && isUp {
			p.up[e.Peer] = true
		}
	}
	return p.read.events
}

// send takes the frames that are for its links, and leaves the others alone.
func (b *board) send(p *plug, frames []peer.Frame) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range frames {
		if p.up[f.To] {
			in := &b.plugs[f.To].inbox
			in.frames = append(in.frames, f.Bytes...)
			in.events = append(in.events, link.Event{Peer: p.id, Kind: link.Frame, Frame: slices.Clip(in.frames[len(in.frames)-len(f.Bytes):])})
		}
	}
}
