package plane

import (
	"math"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// A link is another peer, under the version in force. Each end serves the other, and follows it.
type link struct {
	id              roster.ID
	committee, seat int // or nowhere, if it has left
	mate, rekeyed   bool
	// index is its place in Plane.streams. It is nowhere unless this is a mate, or on this peer's path.
	index int

	up    bool
	phase time.Duration // of its slot, in the beat
	waits int           // how many round trips later that comes
	slot  int64         // the number of the last one

	server   *server   // or nil
	follower *follower // or nil
	seals    []*awaitedSeal

	// The rest outlasts a session, so that a liar gains nothing by beginning another.
	owed      [Lanes]float64 // what the flood budget has yet to pay for
	suspicion *suspicion
	ration    flow.Bucket // of slow reports in its seals
	greetAt   time.Duration
	slowUntil time.Duration // it has not answered a Want
}

func (l *link) onPath() bool { return l.index != nowhere && !l.mate }

// newLink returns one with a peer of any version.
func (p *Plane) newLink(id roster.ID) *link {
	l := &link{id: id, committee: nowhere, seat: nowhere, index: nowhere, ration: p.newRation(2), suspicion: p.suspicionOf(id)}
	if place, seated := p.seat.Rules.Layout.Place(id); seated {
		l.committee, l.seat = place.Committee, place.Seat
		l.mate, l.rekeyed = l.committee == p.committee, p.hasNewKey(id)
	}
	// A member's mates all send in its slot. It passes that on a little later, and so a link has one frame in a beat.
	l.phase = slotOf(l.seat)
	if !l.mate && p.seated() {
		l.phase = slotOf(p.seat.Router.Place.Seat)
	}
	l.waits = lo.Ternary(l.mate, 0, 1)
	p.links[id] = l
	return l
}

// slotOf spreads the seats evenly round the beat, so that some path of a report is always about to leave.
func slotOf(seat int) time.Duration {
	return time.Duration(float64(seat+1)*math.Phi*float64(beat)) % beat
}

// layLinks makes those that carry streams.
func (p *Plane) layLinks() {
	p.links, p.streams, p.active = map[roster.ID]*link{}, nil, nil
	if !p.seated() {
		return
	}
	layout, ids := p.seat.Rules.Layout, slices.Clone(p.seat.Router.Mates)
	for _, committee := range layout.Adjacent(p.committee) {
		for _, path := range p.seat.Router.Serves {
			ids = append(ids, layout.At(committee, path))
		}
	}
	slices.Sort(ids)
	for index, id := range slices.Compact(ids) {
		l := p.newLink(id)
		l.index = index
		if !l.mate { // So does each later carrier, or a report would wait for a beat at every hop.
			l.waits += layout.Stage(p.committee, l.committee)
		}
		p.streams = append(p.streams, l)
	}
}

// LinkUp says that there is a new link to a peer.
func (p *Plane) LinkUp(id roster.ID) {
	p.LinkDown(id)
	if id >= params.FirstGuest {
		return
	}
	p.up[id] = true
	l := p.links[id]
	if l == nil {
		l = p.newLink(id)
	}
	l.up, l.greetAt = true, 0
	p.active = append(p.active, l)
}

// LinkDown ends a link's sessions.
func (p *Plane) LinkDown(id roster.ID) {
	delete(p.up, id)
	l := p.links[id]
	if l == nil {
		return
	}
	wasUp := l.up
	l.up, l.server, l.follower, l.seals = false, nil, nil, nil
	if wasUp {
		p.noteReset(l)
	}
	p.active = slices.DeleteFunc(p.active, func(other *link) bool { return other == l })
	if l.index == nowhere {
		delete(p.links, id)
	}
}

// turn says whether a link's slot has come.
func (p *Plane) turn(l *link) bool {
	last, hop := l.slot, min(p.now.RoundTrip+params.Tick/2, beat/2) // A round trip has a wait for a tick at each end.
	l.slot = (p.now.Wall.UnixNano() - int64(l.phase+time.Duration(l.waits)*hop)) / int64(beat)
	return l.slot != last
}

// inTurn yields the links that are up. Each tick begins with another, so that all share a budget that runs out.
func (p *Plane) inTurn(yield func(*link) bool) {
	for i := range p.active {
		if !yield(p.active[(p.ticks+i)%len(p.active)]) {
			return
		}
	}
}

// send queues a message for a link. A lazy one waits for the next frame.
func (p *Plane) send(l *link, kind wire.Kind, epoch uint64, body []byte, lazy bool) {
	m := wire.Message{Kind: kind, Period: p.seat.Rules.Period(epoch), Body: body, Lazy: lazy}
	p.out.Send(m.For(l.id))
	p.work -= params.MessageWork
}

func (p *Plane) heard(id roster.ID) bool { return id == p.seat.Self || p.Links.Heard(p.now.Mono, id) }
