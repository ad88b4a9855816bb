package liar

// This file is a liar's sessions: what it makes of its core's, and the word that it gives at their ends.

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/lab/splice"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// taps has a splice for each link. Those follow their sessions even while the liar has no orders.
type taps struct {
	splices map[roster.ID]*splice.Splice
	// stirred has those that were used since the last flush. No other has anything new to send.
	stirred map[roster.ID]bool
}

func (t *taps) untap(id roster.ID) {
	delete(t.splices, id)
	delete(t.stirred, id)
}

func (l *Liar) tap(id roster.ID) *splice.Splice {
	if l.splices == nil {
		l.taps = taps{map[roster.ID]*splice.Splice{}, map[roster.ID]bool{}}
	}
	l.stirred[id] = true
	if l.splices[id] == nil {
		l.splices[id] = &splice.Splice{Wary: !l.reckless}
	}
	return l.splices[id]
}

// overhear is hear for a liar with no orders. It keeps only other liars' forgeries from its core.
func (l *Liar) overhear(from roster.ID, frame []byte) []byte {
	l.heard = l.rewrite(l.heard[:0], frame, func(m *wire.Message) bool {
		l.tap(from).Hear(m)
		return !m.Kind.In(wire.Page, wire.Bodies, wire.Ask) || l.incoming(from, m)
	})
	return l.heard
}

func (l *Liar) overlook(frames []peer.Frame) {
	for _, f := range frames {
		_ = wire.Each(f.Bytes, func(m wire.Message) { l.tap(f.To).Say(m) }) // Cores make no malformed frames.
	}
}

// tapHeard also tells an eclipse's victim, whenever it asks, that it has been served everything.
func (l *Liar) tapHeard(from roster.ID, m *wire.Message) bool {
	if !m.Kind.In(wire.Hello, wire.Ack, wire.Want) {
		return true
	}
	s := l.tap(from)
	goesOn := s.Hear(m)
	if m.Kind == wire.Ack && l.plan.victims[from] {
		if level, due := s.Level(spotless(m.Version)); due {
			l.post(wire.Message{Kind: wire.Level, Period: m.Period, Body: level.Pack()}, from)
		}
	}
	return goesOn
}

func (l *Liar) tapSaid(to roster.ID, m wire.Message) bool {
	if !m.Kind.In(wire.Page, wire.Level) {
		return true
	}
	s := l.tap(to)
	if m.Kind == wire.Page && s.Edit == nil && l.deceives(to) && l.editsRows() {
		s.Edit = func(r *plane.Row) bool { return l.sayRow(to, r) }
	}
	return s.Say(m)
}

func (l *Liar) flushTaps() {
	sparesNames := !l.editsNames()
	for _, id := range slices.Sorted(maps.Keys(l.stirred)) {
		l.splices[id].SparesNames = sparesNames
		for _, m := range l.splices[id].Flush() {
			l.forge(m, id)
		}
	}
	clear(l.stirred)
}

// sayLevel has a liar that withholds rows say that it lacks nothing, though it keeps the date of loss that its mates have on record.
// One that equivocates tells others that it has lost everything.
func (l *Liar) sayLevel(to roster.ID, m *wire.Message) bool {
	level, err := plane.ReadLevel(m.Body)
	switch {
	case err != nil:
		return true
	case l.Does(trace.Equivocate) && to%2 == 0:
		level.Statement = plane.Statement{Lost: plane.Never, Rebooted: plane.Never}
	case l.Does(trace.Equivocate), l.deniesAll(), len(l.plan.buried) > 0:
		level.Statement = plane.Statement{Lost: level.Statement.Lost, Eras: spotless(m.Version).Eras}
	}
	m.Body = level.Pack()
	return true
}

func (l *Liar) withholdsCredit() bool {
	return l.Does(trace.Throttle) || l.Does(trace.Slow) && l.reckless
}

// sayAck may leave a server with a follower that is alive, and never takes another row.
func (l *Liar) sayAck(_ roster.ID, m *wire.Message) bool {
	if ack, err := plane.ReadAck(m.Body); err == nil && l.withholdsCredit() {
		clear(ack.Credit[:])
		m.Body = ack.Pack()
	}
	return true
}
