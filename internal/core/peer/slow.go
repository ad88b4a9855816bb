package peer

// This file spends a tick on waiting messages. A peer can shed any other work, but is stale unless it takes every update.

import (
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/wire"
)

// serve shares the tick's budget among the queues. But if that has been cut to under half, or the peer must catch up,
// the list has budgets of its own first, and the rest waits until it is whole.
func (p *Peer) serve() {
	now, updates := p.now.Mono, p.inbox.Waiting(wire.Update)
	slow := p.now.Slowdown > 2 || p.now.Crowded && p.feed.Standing.Epoch == 0 // It confirms no mail until it has one.
	catchingUp := updates > params.FetchWindow && (p.stale() || p.fallsBehind())
	behind := false
	if slow || catchingUp {
		p.inbox.ServeOnly(wire.Update, now, max(params.LeastUpdateWork, p.metronome.Work), p.handle)
		p.inbox.ServeOnly(wire.Announce, now, params.LeastGossipWork, p.handle)
		p.inbox.ServeOnly(wire.Proposal, now, params.PairingWork, p.handle) // All may be behind, and need heads.
		behind = p.inbox.Waiting(wire.Update) > 0 || slow && p.now.Connected && (p.feed.Standing.Gaps || p.fallsBehind())
	}
	// If one more tick will take the rest, more must be on their way by then.
	p.feed.Updates.Backlog = catchingUp && 2*p.inbox.Waiting(wire.Update) > updates
	if behind && now < p.servedAt+params.Lag { // Liars can keep the queue full.
		p.metronome.Spend(p.metronome.Work)
		return
	}
	p.inbox.Hold(wire.Receipt, p.disk.Behind())
	p.metronome.Spend(p.inbox.Serve(now, p.metronome.Work, p.handle))
	p.servedAt = now
}
