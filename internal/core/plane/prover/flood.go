//go:build streams

package prover

// The ration charges an item to a few of its holders, as a jury does. A committee sees only its own items, and in a large
// network that leaves flooders looking quiet. But they are in far more items than the median peer is, and that it does see.
//
// Items whose quietest holders stand out so have one share, whatever their number. It shrinks while they hold other items up.

import (
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// The share is between these parts of what the committee is planned to prove.
const leastFloodShare, mostFloodShare = 1.0 / 16, 3.0

type flood struct {
	// presence has a level for each holder, which is in how many items with enough holders it has lately been.
	presence *flow.Ration
	need     int
	// First listings and recounts have half of the share each, so that neither crowds the other out.
	firsts, recounts rationed

	planned, share float64
	setAt          time.Duration
	// harmsUntil is an epoch after another item was last slow to be listed.
	harmsUntil time.Duration
}

func newFlood(seat role.Seat, planned float64) flood {
	need := seat.Sizes().Need
	return flood{
		presence: flow.NewRation(planned, seat.Rules.Roster.Len(), need, seat.EpochLength()), need: need,
		firsts: newRationed(mostFloodShare * planned / 2), recounts: newRationed(mostFloodShare * planned / 2),
		planned: planned, share: mostFloodShare,
	}
}

// standsOut says whether the quietest of some holders do, as many as a listing takes.
func (f *flood) standsOut(now role.Moment, holders ...roster.ID) bool {
	slices.SortFunc(holders, f.presence.Quieter)
	return f.presence.StandsOut(now.Mono, f.presence.Price(now.Mono, holders[:min(f.need, len(holders))]))
}

// noteHarm is for a watch that has just been listed, or is being proved again.
func (p *Prover) noteHarm(now time.Duration, w *watch) {
	if w.firstSentAt != 0 && now > w.firstSentAt+params.Idle {
		p.flood.harmsUntil = now + p.seat.EpochLength()
	}
}

// tick halves the share while other items are slow, and the peer is short of CPU. Liars can bring about only the first.
// Otherwise the share grows back within about ten seconds: large relays have all of it while nobody else needs the room.
func (f *flood) tick(now role.Moment) {
	if now.Mono < f.setAt+params.PaceEvery {
		return
	}
	const growth = 1.2
	harms := now.Mono < f.harmsUntil && (now.Pressed || now.Crowded)
	f.share *= lo.Ternary(harms, 0.5, growth)
	f.share, f.setAt = lo.Clamp(f.share, leastFloodShare, mostFloodShare), now.Mono
	rate := f.share * f.planned / 2
	f.firsts.proofs.Resize(now.Mono, rate, 1+rate)
	f.recounts.proofs.Resize(now.Mono, rate, 1+rate)
}

// notePresence comes before a growth is watched. An item's first holders cause none, and may be the same ones every time.
func (p *Prover) notePresence(now role.Moment, g role.Growth) {
	p.flood.presence.Raise(now.Mono, g.Holder)
	if p.watches[g.Item] != nil {
		return
	}
	p.places = p.shelves.Find(g.Item, p.places[:0])
	for _, at := range p.places[:min(len(p.places), p.flood.need-1)] {
		if at.Epoch >= p.seat.Rules.FirstCounted(g.Epoch) {
			p.flood.presence.Raise(now.Mono, at.Holder)
		}
	}
}
