package peer

// This file takes frames apart, and decides which messages are read at all, and in whose share of the inbox.

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// incoming is a message that waits its turn.
type incoming struct {
	wire.Message
	from flow.Sender
	came time.Duration
	// unchecked says that this is a proof for which the neighbour does not vouch.
	unchecked bool
}

func (in *incoming) offence() role.Offence {
	o := role.Offence{Kind: in.Kind, Link: in.from.Link}
	switch in.Kind {
	case wire.Ask:
		if in.Routed {
			o = role.Forged(in.from.Link, in.Message)
		}
	case wire.Receipt, wire.Answer, wire.Head, wire.HeadVotes:
		o.Carried, o.Origin = in.Routed, in.Origin
	}
	if in.unchecked {
		o.Carried, o.Origin = true, in.Origin
	}
	return o
}

func (p *Peer) ban(o role.Offence) {
	p.counts.bans++
	if !o.Carried || len(p.bans) < params.MaxBans { // A liar can name every peer as an origin.
		p.bans[o] = p.now.Mono + params.Ban
	}
}

func (p *Peer) banned(in incoming) bool { return p.now.Mono < p.bans[in.offence()] }

// Receive hears a frame's heartbeats, and leaves the rest for the tick.
func (p *Peer) Receive(now clock.Time, from roster.ID, frame []byte) (refused error) {
	if now != p.now.Time {
		p.advance(now)
	}
	short := p.links.Short(from)
	m := wire.ReadFrame(frame)
	for m.Next() {
		isShort := m.Bytes < params.ShortBytes
		if isShort && !short.Count(m.Routed) {
			return p.leaveUnread(from)
		}
		p.counts.receivedBytes[min(m.Kind, wire.Kinds)] += uint64(len(m.Body))
		p.rouse(&m.Message)
		switch in := (incoming{Message: m.Message, from: flow.Sender{Link: from}, came: now.Mono}); {
		case m.Kind == wire.Heartbeat && !m.Routed:
			refused = cmp.Or(p.hear(from, m.Message), refused)
		case p.banned(in), !p.admits(&in), isShort && m.Routed && !short.Takes(in.from.Seat):
		case p.takesAtOnce(in):
		default:
			in.Body = p.copyOf(&in.Message)
			p.enqueue(in)
		}
	}
	return errors.Join(m.Err, refused)
}

// leaveUnread gives up on a frame. It may have held an announcement, so the two compare anew.
func (p *Peer) leaveUnread(from roster.ID) error {
	p.feed.Updates.Doubt(p.now.Mono, from)
	return errors.New("more short messages than a tick reads from one link")
}

// copyOf takes a body out of its frame. One that no role keeps is lent until the end of the tick, and needs no memory of its own.
func (p *Peer) copyOf(m *wire.Message) []byte {
	at := len(p.passing)
	if !isLent(m) || len(m.Body) > cap(p.passing)-at {
		return bytes.Clone(m.Body)
	}
	p.passing = append(p.passing, m.Body...)
	return p.passing[at:len(p.passing):len(p.passing)]
}

func isLent(m *wire.Message) bool {
	return m.Kind.In(wire.Ask, wire.Announce)
}

func carriedAsItIs(kind wire.Kind) bool {
	return kind.In(wire.Receipt, wire.Offer, wire.Request, wire.Recall, wire.Question, wire.Answer)
}

func (p *Peer) openInbox() {
	p.inbox, p.passing = flow.NewScheduler[incoming](), make([]byte, 0, 32<<10)
	p.inbox.Waits = func(in *incoming) {
		if isLent(&in.Message) {
			in.Body = bytes.Clone(in.Body)
		}
	}
	p.inbox.Lost = func(in incoming) { // Whatever else is dropped is sent again by whoever needs it to arrive.
		if in.Kind == wire.Announce && gossip.TopicOf(in.Message) == gossip.Updates {
			p.feed.Updates.Doubt(p.now.Mono, in.from.Link)
		}
	}
}

// admits says whether a message could honestly have come by its link, and gives a routed one its lane.
func (p *Peer) admits(in *incoming) bool {
	switch t := p.term(in.Version); {
	case in.Kind == params.Carried || in.Kind >= params.Loud: // Those numbers name queues, and are no kinds on the wire.
		return false
	case !in.Routed:
	case t != nil && t.seated() && t.seat.Router.Admits(in.from.Link, in.Message):
		in.from.Seat, in.unchecked = t.seat.Router.Lane(in.from.Link, in.Message), t.seat.Router.Unchecked(in.from.Link, in.Message)
	case t != nil && !t.seated() && in.Kind.In(wire.Answer, wire.Receipt) && in.To == p.self && in.Detoured && in.Via == in.from.Link: // It has left.
		in.from.Seat = t.rules.Layout.PlaceOf(in.Origin).Seat
	default:
		return false
	}
	return true
}

// enqueue puts a message that has been admitted in the inbox.
func (p *Peer) enqueue(in incoming) {
	class := params.QueuedAs(in.Message)
	switch {
	case params.ClassOf(class).Name == params.Gossip: // It must keep its order.
	case in.Loud:
		in.from.Seat = int(in.Kind)
	case in.Kind == wire.Answer && len(in.Body) < params.LongBytes: // A count must not wait behind its member's reports, or be dropped with them.
		in.from.Seat = -1 - in.from.Seat
	case !in.Routed:
		in.from.Seat = flow.ByLength(len(in.Body))
	}
	if in.Routed && in.To != p.self && carriedAsItIs(in.Kind) {
		class = params.Carried
	}
	if len(in.Body) > params.MaxCarriedBytes && (class == params.Carried || in.Kind == wire.Question || in.Kind == wire.Answer) {
		return
	}
	share := in.from
	if share.Link >= params.FirstGuest { // All guests together have the share of one link, since anyone can be many of them.
		share = flow.Sender{Link: params.FirstGuest, Seat: int(share.Link - params.FirstGuest)}
	}
	p.inbox.Push(class, share, in, flow.Overhead+len(in.Body))
}
