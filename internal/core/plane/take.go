package plane

// This file gives each message to the part that it is for.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Take takes one of the plane's messages, of which it keeps no bytes. A routed one must be for this peer.
// It returns the work that this causes, and false if no honest peer would have made the message.
func (p *Plane) Take(now role.Moment, from roster.ID, m wire.Message) (work params.Work, honest bool) {
	p.now = now
	switch l := p.links[from]; {
	case m.Version != p.version(), p.repairing && m.Kind != wire.Answer: // Nothing would drain the rest.
		return 0, true
	case !m.Routed && (l == nil || !l.up):
		return 0, true
	case !m.Routed:
		return 0, p.takeFromLink(l, m)
	case !p.seated() && m.Kind != wire.Receipt:
		return 0, true
	}
	switch m.Kind {
	case wire.Ask:
		return p.takeAsk(from, m)
	case wire.Receipt:
		return p.takeReceipt(from, m)
	case wire.Recall:
		return p.takeRecall(m)
	case wire.Question:
		return p.takeQuestion(m)
	case wire.Answer:
		return p.takeAnswer(m)
	}
	return 0, false
}

func (p *Plane) takeFromLink(l *link, m wire.Message) (honest bool) {
	switch m.Kind {
	case wire.Hello:
		return taking(m.Body, ReadHello, func(h HelloBody) { p.takeHello(l, h) })
	case wire.Ack:
		return taking(m.Body, ReadAck, func(a AckBody) { p.takeAck(l, a) })
	case wire.Want:
		return taking(m.Body, ReadNames, func(n Names) { p.takeWant(l, m.Epoch, n) })
	case wire.Page:
		return taking(slices.Clone(m.Body), ReadPackedPage, func(page PackedPage) { p.takePage(l, m.Epoch, page) })
	case wire.Bodies:
		return taking(slices.Clone(m.Body), ReadBodies, func(b BodiesBody) { p.takeBodies(l, m.Epoch, b) })
	case wire.Level:
		return taking(m.Body, ReadLevel, func(body LevelBody) { p.takeLevel(l, body) })
	case wire.Seal:
		return taking(m.Body, ReadNames, func(n Names) { p.takeSeal(l, m.Epoch, n) })
	case wire.Signature:
		return p.takeSignature(l, slices.Clone(m.Body))
	}
	return false
}

// taking passes on a body that can be read, and says whether it could.
func taking[T any](body []byte, read func([]byte) (T, error), take func(T)) bool {
	value, err := read(body)
	if err == nil {
		take(value)
	}
	return err == nil
}
