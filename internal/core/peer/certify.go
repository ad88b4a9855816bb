package peer

// This file checks the certificates of updates. One more in the same tick costs under half of a check, and no sync or frame.
// So on a busy network, an update that nobody waits for goes with the next that lists something.

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

type checker struct {
	gathered []uncertified
	due      time.Duration
	// busyUntil is until when another update that flags something is to be expected.
	busyUntil time.Duration
}

// uncertified is an update of which only the certificate has yet to be checked.
type uncertified struct {
	rules.Update
	in      incoming
	name    gossip.ID
	term    *term
	jury    *rules.Jury
	fetched bool
}

// gather has an update wait for certify, and returns what it will cost if it is true.
func (p *Peer) gather(u uncertified) params.Work {
	c, coming := &p.checker, &p.feed.Updates.Coming
	if slices.Contains(*coming, u.name) { // The first copy may be false.
		c.gathered = append(c.gathered, u)
		return params.PairingWork / 8
	}
	if len(c.gathered) == 0 {
		c.due = u.in.came + p.now.Slow(params.Company)
	}
	c.gathered, *coming = append(c.gathered, u), append(*coming, u.name)
	if slices.ContainsFunc(u.Entries, p.feed.List.Flags) {
		c.due, c.busyUntil = 0, p.now.Mono+p.now.Slow(2*params.Company)
	} else if !p.mayHold(u) {
		c.due = 0
	}
	return params.PairingWork / 2
}

// mayHold says whether no other peer waits for this one to take an update: as its pusher, or as the next to propose.
func (p *Peer) mayHold(u uncertified) bool {
	if p.now.Mono >= p.checker.busyUntil || p.now.Wall.Sub(u.Time) >= params.Idle || u.Jury == rules.ClosingHead || !u.term.seated() {
		return false
	}
	proposes := slices.Contains(u.jury.First(params.Proposers), p.self)
	return !proposes && len(u.term.seat.Router.Children(u.term.rules.Root(u.jury, u.Proposal))) == 0
}

// certify takes the updates that have gathered, unless all of them can wait.
func (p *Peer) certify() {
	c, gathered := &p.checker, p.checker.gathered
	if len(gathered) == 0 || p.now.Mono < c.due && len(gathered) < params.MaxBallots && p.feed.AtEase(p.now.Time) {
		return
	}
	c.gathered, p.feed.Updates.Coming = nil, nil
	together := verifyTogether(gathered)
	for _, u := range gathered {
		verified, checked := together[u.name]
		if delete(together, u.name); p.banned(u.in) || p.feed.Updates.Has(u.Period, u.name) || !p.feed.MayHaveUpdates(u.Period) {
			p.prune(u.in.from.Link, u.Update)
			continue
		}
		var err error
		if !checked {
			verified, err = u.term.rules.VerifyUpdate(u.jury, u.Update)
		}
		if err == nil {
			p.takeCertified(u, verified)
		} else {
			p.ban(u.in.offence())
		}
	}
}

// verifyTogether returns the first copy of each update of one version, if there are several and all are true.
func verifyTogether(gathered []uncertified) map[gossip.ID]rules.VerifiedUpdate {
	var names []gossip.ID
	var juries []*rules.Jury
	var updates []rules.Update
	for _, u := range gathered {
		if u.term == gathered[0].term && !slices.Contains(names, u.name) {
			names, juries, updates = append(names, u.name), append(juries, u.jury), append(updates, u.Update)
		}
	}
	if len(updates) == 1 {
		return nil
	}
	together := map[gossip.ID]rules.VerifiedUpdate{}
	for i, verified := range gathered[0].term.rules.VerifyUpdates(juries, updates) {
		together[names[i]] = verified
	}
	return together
}
