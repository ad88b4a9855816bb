//go:build streams

package peer

// This file is the back-pressure on a relay. Mail that is confirmed is never lost, so a peer refuses only to keep its backlog short.

import (
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

type room struct {
	// earned is how much mail the peer may take while it is backed up, as of earnedAt, when so many reports had been saved.
	earned   float64
	earnedAt time.Duration
	saved    uint64
	// refusedUntil is a little after the last refusal.
	refusedUntil time.Duration
}

// Screen refuses a batch while the peer is backed up. But it then takes one report for every two that
// are saved, and a quarter of the planned mail in any case. So light mail passes, and the backlog still shrinks.
func (p *Peer) Screen(now clock.Time, batch []evidence.Item, waiting int) error {
	p.advance(now)
	counted, r := p.plane.Status(), &p.room
	outruns := p.now.Connected && p.counted.seated() && p.counted.prover.Outruns()
	p.earn(counted.Saved, outruns)
	shut := p.stuffed() || p.owesFirst()
	if !shut && !outruns && !p.isBackedUp(counted.Unsaved+waiting) {
		return nil
	}
	news := lo.CountBy(batch, func(item evidence.Item) bool { return item != "" && !p.holds(nil, item, p.now.Epoch) })
	if news == 0 || r.earned > 0 && !shut {
		r.earned -= float64(news)
		return nil
	}
	p.counts.refusedMail++
	r.refusedUntil = now.Mono + params.PressedFor
	if p.now.Crowded && len(batch) > MailPerTurn {
		return &Refusal{Delay: lo.Ternary(p.now.Pressed, params.LongestDelay, params.RelayTurn/4)}
	}
	return &Refusal{}
}

// earn counts no receipts while the peer's items outrun the juries. Those are then the limit.
func (p *Peer) earn(saved uint64, outruns bool) {
	r, v := &p.room, p.counted.rules
	least := params.LeastPaceShare * float64(v.Roster.Sizes.PlannedMail) * (p.now.Mono - r.earnedAt).Seconds()
	if outruns {
		r.earned = min(MailPerTurn, r.earned+least)
	} else {
		r.earned = min(params.MailPerSecond, r.earned+max(least, float64(saved-r.saved)/2))
	}
	r.earnedAt, r.saved = p.now.Mono, saved
}

// isBackedUp says whether too much of the peer's mail waits for receipts, or too many items for their listings.
// One that is cut off owes no deadline, and takes all that it can keep. After that its backlog has a moment to go.
func (p *Peer) isBackedUp(unsaved int) bool {
	epoch := p.cfg.Genesis.Epoch
	if !p.now.Connected {
		return false
	}
	// What its relay kept during a restart cannot wait, since other holders have taken their copies.
	restarted := p.cfg.Genesis.EpochAt(started(p.now.Time)) > 1 && p.now.Mono < rules.Hold*epoch
	if !restarted && float64(unsaved) > params.TopPace*params.LongestBatch(epoch).Seconds() {
		return true
	}
	late, taken := p.plane.Late(plane.SealLife)
	if late > max(params.MailPerSecond, taken/2) && p.now.Mono > p.cutAt+plane.SealLife {
		return true
	}
	unlisted := p.unlisted()
	return unlisted.Items > params.Overlap && unlisted.Longest >= params.RefuseBehind(epoch)
}

// owesFirst says whether a full machine is stale, and has much late mail. New mail would keep it so for longer.
func (p *Peer) owesFirst() bool {
	late, _ := p.plane.Late(plane.SealLife)
	return p.now.Connected && p.now.Pressed && !p.current && late > params.TopPace
}
