package peer

// This file is for a peer whose budgets are cut to under half. That can shed any other work, but is stale unless it
// takes every update. So those, and the gossip that names them, have budgets of their own which do not shrink.

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

type slow struct {
	// While gathering, updates wait in firsts to be checked together. Further copies, and those of other versions, wait in others.
	gathering      bool
	firsts, others []uncertified
	// onlyUntil is when other work next has its turn, however many updates wait.
	onlyUntil time.Duration
}

// gather returns what an update will cost, if it is true.
func (s *slow) gather(u uncertified) params.Work {
	switch {
	case len(s.firsts) > 0 && s.firsts[0].term != u.term:
		s.others = append(s.others, u)
		return params.PairingWork
	case slices.ContainsFunc(s.firsts, func(first uncertified) bool { return first.name == u.name }):
		s.others = append(s.others, u)
		return params.PairingWork / 8 // It needs a check only if the first is refused.
	}
	s.firsts = append(s.firsts, u)
	return params.PairingWork / 2
}

// serveList spends those budgets, and says whether the peer is still behind, so that the rest must wait:
// each fetch takes two ticks, and those should be short. Liars can keep the queue full, so that is broken off for a tick after each params.Lag.
func (p *Peer) serveList() (only bool) {
	now := p.now.Mono
	p.slow.gathering = true
	p.inbox.ServeOnly(wire.Update, now, params.LeastUpdateWork, p.handle)
	p.slow.gathering = false
	p.certifyGathered()
	p.inbox.ServeOnly(wire.Announce, now, params.LeastGossipWork, p.handle)
	p.inbox.ServeOnly(wire.Proposal, now, params.PairingWork, p.handle) // All may be behind, and need heads.
	behind := p.inbox.Waiting(wire.Update) > 0 || p.now.Connected && p.feed.Standing.Gaps
	if behind && now < p.slow.onlyUntil {
		return true
	}
	p.slow.onlyUntil = now + params.Lag
	return false
}

func (p *Peer) certifyGathered() {
	gathered, juries, updates := slices.Concat(p.slow.firsts, p.slow.others), []*rules.Jury{}, []rules.Update{}
	for _, u := range p.slow.firsts {
		juries, updates = append(juries, u.jury), append(updates, u.Update)
	}
	p.slow.firsts, p.slow.others = nil, nil
	var together []rules.VerifiedUpdate
	if len(updates) > 1 {
		together = gathered[0].term.rules.VerifyUpdates(juries, updates)
	}
	for i, u := range gathered {
		if p.banned(u.in) || p.feed.Updates.Has(u.Period, u.name) {
			continue
		}
		if i < len(together) {
			p.takeCertified(u, together[i])
		} else if verified, err := u.term.rules.VerifyUpdate(u.jury, u.Update); err == nil {
			p.takeCertified(u, verified)
		} else {
			p.ban(u.in.offence())
		}
	}
}
