package liar

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxForgedBytes bounds the forgeries that wait for one link's next frame; more are not sent.
const maxForgedBytes = 1 << 20

// outbox is the forgeries that wait to leave.
type outbox struct {
	// links has an entry for each neighbour that is up.
	links map[roster.ID][]byte
	// rushed has the neighbours that get a frame in this tick, whether or not the core sends one.
	rushed []roster.ID
}

// rewrite passes a frame's messages through a filter, which may change one, and says whether to keep it. It appends them to kept.
func (l *Liar) rewrite(kept, frame []byte, filter func(*wire.Message) bool) []byte {
	out := wire.Frame{Bytes: kept}
	_ = wire.Each(frame, func(m wire.Message) { // Cores make no malformed frames.
		if l.filtered = m; filter(&l.filtered) {
			out.Add(&l.filtered)
		}
	})
	return out.Bytes
}

// hear gives the cores what is left of a frame.
func (l *Liar) hear(from roster.ID, frame []byte) {
	l.heard = l.rewrite(l.heard[:0], frame, func(m *wire.Message) bool { return l.tapHeard(from, m) && l.incoming(from, m) })
	l.eachCore(func(p *peer.Peer) { _ = p.Receive(l.now, from, l.heard) }) // A liar has nobody to complain to.
}

// incoming tampers with a message that has come for this liar, or for it to carry.
func (l *Liar) incoming(from roster.ID, m *wire.Message) bool {
	hear := ruleFor(m.Kind).hear
	switch {
	case m.Kind == wire.Heartbeat:
		l.ignorePace(m)
		return true
	case m.Kind == wire.Summary:
		return !l.vouch(from, *m)
	case l.plan.victims[from], l.concernsVictim(*m):
		return false
	case m.Kind == wire.Fetch:
		return l.hearFetch(from, *m)
	}
	p := l.plot(m.Period)
	return p == nil || hear == nil || hear(l, p, from, m)
}

func (l *Liar) concernsVictim(m wire.Message) bool {
	return m.Routed && (l.plan.victims[m.Origin] || l.plan.victims[m.To])
}

// say turns the cores' frames into the liar's.
func (l *Liar) say(frames []peer.Frame) []peer.Frame {
	if l.Does(trace.Silent) {
		return nil
	}
	clear(l.tainted)
	for i, f := range frames {
		frames[i].Bytes = l.rewrite(make([]byte, 0, len(f.Bytes)+len(l.links[f.To])), f.Bytes, func(m *wire.Message) bool { return l.outgoing(f.To, m) && l.tapSaid(f.To, *m) })
	}
	l.flushTaps()
	for i, f := range frames {
		frames[i].Bytes = append(f.Bytes, l.takeForged(f.To)...)
	}
	for _, id := range l.rushed {
		frames = append(frames, peer.Frame{To: id, Bytes: l.takeForged(id)})
	}
	l.rushed = l.rushed[:0]
	frames = slices.DeleteFunc(frames, func(f peer.Frame) bool { return len(f.Bytes) == 0 })
	return append(frames, l.garble(frames)...)
}

// outgoing tampers with a message that a core sends to a neighbour.
func (l *Liar) outgoing(to roster.ID, m *wire.Message) bool {
	r := ruleFor(m.Kind)
	switch {
	case m.Kind == wire.Heartbeat:
		l.misstate(to, m)
		l.misstatePace(m)
		return true
	case l.plan.victims[to], l.concernsVictim(*m):
		return false
	case m.Routed:
		return m.Origin != l.self || r.sayAlong == nil || r.sayAlong(l, m) // Others' were seen to on their way in.
	case l.den.Has(to):
		return true
	}
	l.remember(*m)
	return r.say == nil || r.say(l, to, m)
}

func (l *Liar) takeForged(id roster.ID) []byte {
	forged := l.links[id]
	if forged != nil {
		l.links[id] = nil
	}
	return forged
}

// deceives spares other liars, whose cores would ban this one, and victims, who get nothing.
func (l *Liar) deceives(id roster.ID) bool { return !l.den.Has(id) && !l.plan.victims[id] }

// forge sends a message, unfiltered, to those of some neighbours that it deceives.
// A lazy one waits for the link's next frame.
func (l *Liar) forge(m wire.Message, to ...roster.ID) {
	for _, id := range to {
		if l.deceives(id) {
			l.post(m, id)
		}
	}
}

// post is forge for any one neighbour. What it gives to a liar must be true.
func (l *Liar) post(m wire.Message, to roster.ID) {
	waiting, up := l.links[to]
	if !up || len(waiting) >= maxForgedBytes {
		return
	}
	l.links[to] = m.AppendTo(waiting)
	if !m.Lazy {
		l.rushed = append(l.rushed, to)
	}
}

// nextHop returns the neighbour that takes a routed message on.
func (l *Liar) nextHop(p *plot, m wire.Message) roster.ID {
	return p.Router.Next(m, func(id roster.ID) bool {
		_, up := l.links[id]
		return up
	})
}

// postAlong sends a routed message that is true on its way, through liars too.
func (l *Liar) postAlong(p *plot, m wire.Message) {
	if next := l.nextHop(p, m); !l.plan.victims[next] {
		l.post(m, next)
	}
}

// toCommittee addresses a message to a committee, on a path whose first hop and end are honest if there is one.
func (l *Liar) toCommittee(p *plot, m wire.Message, committee int) wire.Message {
	layout := p.Rules.Layout
	first := l.random.IntN(layout.Paths())
	for i := range layout.Paths() {
		path := (first + i) % layout.Paths()
		m = m.Along(path, l.self, layout.At(committee, path))
		if l.deceives(m.To) && l.deceives(l.nextHop(p, m)) {
			break
		}
	}
	return m
}
