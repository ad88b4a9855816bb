//go:build !streams

package peer

// This file keeps peers from answering while counting is behind promise 1's deadline. Each juror goes only by what it
// sees itself, and then votes for no pulse. Liars are too few to stop pulses, whatever they claim.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
)

type backlog struct {
	// behind has the peer's jurors vote for no pulse.
	behind bool
	// cutAt is when the peer was last cut off, and lastNews the time of the newest update that it had when that began.
	cutAt    time.Duration
	lastNews time.Time
	cutOff   bool
	// fromOutage says that it has had arrears ever since, and knows of no jury that worked without it. Liars can cause any other arrears, by mailing it junk.
	fromOutage bool
	// recoversUntil is by when the last of those has reached its committee.
	recoversUntil time.Duration
}

// notePulse takes the time of one. If that was well into the peer's cut, the rest have been answering without its mail, and its return is no reason to stop.
func (p *Peer) notePulse(made time.Time) {
	if made.Sub(p.lastNews) > params.Fresh && made.Before(started(p.now.Time).Add(p.cutAt)) {
		p.fromOutage = false
	}
}

// weighBacklog works out whether mail waits so long at the peer, to be sent and then to be listed, that it misses the deadline.
// A juror that sees an item miss it is stale at once, and does not wait for the last pulse to lapse.
func (p *Peer) weighBacklog() {
	t, epoch := p.ownTerm(), p.cfg.Genesis.Epoch
	p.behind, p.feed.Standing.Behind = false, false
	if !p.now.Connected && !p.cutOff {
		p.lastNews, p.fromOutage = p.feed.Newest, true
	}
	if p.cutOff = !p.now.Connected; p.cutOff {
		p.cutAt = p.now.Mono
	}
	owes := p.late.Len() > 0 || p.owesFirst(true)
	if p.fromOutage = p.fromOutage && (p.now.Mono < p.cutAt+params.Fresh || owes); p.fromOutage && owes {
		p.recoversUntil = p.now.Mono + params.PressedFor
	}
	if !t.seated() {
		return
	}
	j := t.juror(p.now.Epoch)
	if t.prover.OrdinaryToJury, t.prover.UnsentFor = nil, 0; j == nil || !p.now.Connected {
		return
	}
	t.prover.OrdinaryToJury = j.Ordinary
	t.prover.UnsentFor, t.prover.AfterOutage = t.reporter.UnsentFor(), p.now.Mono < p.recoversUntil
	unlistedFor := t.prover.Behind(p.now)
	p.behind = p.fromOutage && owes || max(t.prover.UnsentFor, unlistedFor) >= params.Overdue(epoch)
	const nextLook = params.Heartbeat * 3 / 2 // on a full machine
	// The others may have listed it while the peer was cut off.
	p.feed.Standing.Behind = min(unlistedFor, p.now.Mono-p.cutAt) >= params.Deadline(epoch)-nextLook && !j.StandsBy()
}

// holdsUp says whether more mail would make the peer's items later still. Counts give way to new mail, so they hold up all of it that is not light.
func (p *Peer) holdsUp(light bool) bool {
	t, limit := p.ownTerm(), params.RefuseBehind(p.cfg.Genesis.Epoch)
	switch {
	case !t.seated():
		return false
	case !p.now.Crowded: // Full lines get over a short cut by themselves.
		limit += p.now.Slow(params.Heartbeat)
	case p.isOverfull(t): // Most of the deadline is needed for what has been taken.
		limit /= 3
	case p.refusals.passingRate*params.PressedFor.Seconds() >= 1 && !p.endsBurst(): // Light mail must be in time meanwhile.
		limit = limit * 9 / 20
	}
	return t.prover.Outruns(p.now) || !light && t.prover.Swamped(p.now, limit)
}

// isOverfull says whether the machines cannot carry even the planned mail.
func (p *Peer) isOverfull(t *term) bool { return p.now.Crowded && t.seat.HoldsMailBack(p.now, 1) }
