package plane

// This file says what of a plane's work can wait for a later tick.

import "tallyfold.org/tallyfold/internal/wire"

// AwaitsSlots says that the last tick left nothing to do, and that mail comes so fast that it waits for its links' slots.
func (p *Plane) AwaitsSlots() bool { return p.busy() && p.work > p.budget()/2 && !p.questioned() }

// CanWait says that a message is of a stream, or asks for a receipt for which no client waits.
func CanWait(m *wire.Message) bool {
	if m.Kind.In(wire.Ask, wire.Seal) {
		return !readFlag(wire.NewReader(m.Body))
	}
	return m.Kind.In(wire.Page, wire.Want, wire.Bodies, wire.Ack, wire.Signature)
}
