package peer

// This file is for a peer whose budgets are cut to under half. That can shed any other work, but is stale unless it
// takes every update. So those, and the gossip that names them, have budgets of their own which do not shrink.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/wire"
)

type slow struct {
	// onlyUntil is when other work next has its turn, however many updates wait.
	onlyUntil time.Duration
}

// serveList spends those budgets, and says whether the peer is still behind, so that the rest must wait:
// each fetch takes two ticks, and those should be short. Liars can keep the queue full, so that is broken off for a tick after each params.Lag.
func (p *Peer) serveList() (only bool) {
	now := p.now.Mono
	p.inbox.ServeOnly(wire.Update, now, params.LeastUpdateWork, p.handle)
	p.inbox.ServeOnly(wire.Announce, now, params.LeastGossipWork, p.handle)
	p.inbox.ServeOnly(wire.Proposal, now, params.PairingWork, p.handle) // All may be behind, and need heads.
	behind := p.inbox.Waiting(wire.Update) > 0 || p.now.Connected && p.feed.Standing.Gaps
	if behind && now < p.slow.onlyUntil {
		return true
	}
	p.slow.onlyUntil = now + params.Lag
	return false
}
