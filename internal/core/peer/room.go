//go:build !streams

package peer

// This file works out how much mail a peer has room for. It confirms none that it could not send in time, or could not keep.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

func (p *Peer) unsent() (reports int) {
	for r := range p.reporters {
		reports += r.Unsent()
	}
	return reports
}

// roomFor returns how many of all the reports that a batch adds would be sent in time, behind those that the peer has, and some that it has let in.
func (p *Peer) roomFor(keys []uint64, all, waiting int) int {
	r, epoch, ahead := &p.refusals, p.cfg.Genesis.Epoch, waiting+p.unsent()
	spare := max(p.capacity()-2*r.passingRate, params.SpareShare*p.capacity()) // Light mail is quick only on a network with some slack.
	within := func(wait time.Duration) int { return max(1, int(spare*wait.Seconds())) }
	switch {
	case p.stuffed():
		return 0
	case !p.now.Connected: // It owes no deadline, and takes all that it can keep.
		return all
	case p.fromOutage && p.now.Mono < p.cutAt+params.Fresh && p.late.Len()+ahead+all <= params.MailPerSecond: // Its pace is still the outage's.
		return all
	case p.cannotWait(ahead + max(all, r.line.Len())):
		return all
	case p.owesFirst(false), p.holdsUp(false):
		return 0
	case p.catchesUp(ahead + max(all, r.line.Len())):
		return all
	case !r.line.IsNext(p.now.Mono, keys):
		return 0
	case ahead+all+r.line.Len() <= within(params.LongestWait(epoch)): // All that the relay keeps can be in time.
		return all
	case ahead > within(params.ShortWait), p.now.Tight && p.refusing(): // What its relay keeps must not keep the network at the edge of being late.
		return 0
	case all <= max(MailPerTurn, within(params.LongestBatch(epoch))):
		return all
	}
	return min(all, within(params.RelayTurn))
}

// cannotWait says whether so many reports are only what a restart or a dip has left with the relay, in a network with no window.
// Other holders have taken their copies, with which a later one would never count.
func (p *Peer) cannotWait(reports int) bool {
	t, epoch := p.ownTerm(), p.cfg.Genesis.Epoch
	if !t.seated() || t.keeper != nil || t.prover.IsLoud(p.now) {
		return false
	}
	if p.cfg.Genesis.EpochAt(started(p.now.Time)) > 1 && p.now.Mono < rules.Hold*epoch {
		return reports <= params.MailBurst
	}
	if p.isOverfull(t) && p.holdsUp(false) {
		return false
	}
	return p.now.Crowded && !p.fromOutage && p.now.Mono < p.refusals.since+rules.Hold*epoch && float64(reports) <= p.capacity()*(epoch/2).Seconds()
}

// catchesUp says whether the peer has only just had a dip of its own pace, and can still send so many reports while the other holders' copies count with them.
func (p *Peer) catchesUp(reports int) bool {
	pace, epoch := p.now.Pace.PerSecond(), p.cfg.Genesis.Epoch
	return p.justDipped() && pace >= params.MailPerSecond && float64(reports) <= pace*params.LongestBatch(epoch).Seconds()
}

// endsBurst says whether new mail is light again, and all that such a dip has left with the relay can be sent in time.
// Other holders took their copies, which will not wait for light mail.
func (p *Peer) endsBurst() bool {
	r := &p.refusals
	return p.justDipped() && r.newMail.Tokens(p.now.Mono) >= 0 &&
		float64(p.unsent()+r.line.Len()) <= p.capacity()*params.LongestWait(p.cfg.Genesis.Epoch).Seconds()
}

func (p *Peer) justDipped() bool {
	return p.refusals.dipped && p.now.Mono < p.refusals.since+p.cfg.Genesis.Epoch
}

// owesFirst says whether all of the pace is for late mail that the peer has confirmed. New mail that is light shares it, unless the peer is stale meanwhile.
func (p *Peer) owesFirst(light bool) bool {
	owed := p.late.Len()
	if p.now.Mono < p.recoversUntil {
		owed += p.heldBack()
	}
	return p.now.Pressed && !(light && p.current) && float64(owed) > p.capacity()*params.RelayTurn.Seconds()
}

// capacity returns how many reports a second the peer can expect to send. The pace often dips far below that
// for a few seconds, and rises far above it while refusals keep the network from being full.
func (p *Peer) capacity() float64 {
	pace, sending := p.now.Pace.PerSecond(), 0.0
	for r := range p.reporters {
		sending = max(sending, r.Sending())
	}
	if p.now.Pressed && p.now.Mono < p.refusals.until {
		pace = min(pace, (pace+2*sending)/params.LoosePace)
	}
	return max(pace, sending)
}

// stuffed says whether the peer keeps as much late mail as it may.
func (p *Peer) stuffed() bool {
	inMemory := len(p.undated.has)
	for r := range p.reporters {
		for epoch := range r.Epochs {
			if !p.now.Open(epoch) && !p.closed(epoch) { // No update bears the clock out.
				inMemory += r.Held(epoch)
			}
		}
	}
	return p.late.Len() >= params.MaxArrears || inMemory >= params.MaxUndated
}

// refusing says whether the peer has no room, or has just had none.
func (p *Peer) refusing() bool { return p.stuffed() || p.now.Mono < p.refusals.until }
