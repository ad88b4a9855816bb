package peer

// This file lets a busy peer skip ticks. Its streams wait for their slots anyway, and each tick begins with cold caches.
// A peer that naps still reads its links, and ticks at once for whatever a listing or a client may be waiting for.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/wire"
)

// nap says until when ticks may be skipped, and until when no nap may begin.
type nap struct{ until, alertUntil time.Duration }

// beginNap ends a tick. A peer that has anything left to do takes none.
func (p *Peer) beginNap() {
	unhurried := p.current && !p.now.Pressed && p.now.Mono >= p.nap.alertUntil
	if unhurried && p.metronome.HasTime() && p.plane.AwaitsSlots() {
		p.nap.until = p.now.Mono + params.Nap - params.Tick/2
	}
}

// alert is for work that goes on by timers and syncs.
func (p *Peer) alert() { p.nap = nap{alertUntil: p.now.Mono + params.Alert} }

// rouse ends a nap, unless a message that has come can wait.
func (p *Peer) rouse(m *wire.Message) {
	forThis := !m.Routed || m.To == p.self
	switch {
	case m.Kind == wire.Heartbeat:
		if m.Loud { // Its sender has more to send, once it has the echo.
			p.nap.until = 0
		}
	case m.Loud, m.Kind == wire.Recount, plane.CanWait(m), m.Kind == wire.Receipt && forThis:
	case m.Kind == wire.Announce && gossip.TopicOf(*m) == gossip.Updates && !p.feed.Updates.Lacks(*m):
	case forThis && m.Kind.In(wire.Ask, wire.Seal, wire.Proposal):
		p.alert()
	default:
		p.nap.until = 0
	}
}
