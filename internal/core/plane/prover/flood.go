package prover

// The ration charges an item to a few of its holders, as a jury does. A committee sees only its own items, and in a large
// network that leaves flooders looking quiet. But they are in far more items than the median peer is, and that it does see.
//
// Items whose quietest holders stand out so have one share, whatever their number. It shrinks while they hold other items up.

import (
	"math"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
)

const (
	// The share is at least this part of what the committee is planned to prove.
	leastFloodShare = 1.0 / 16
	// A recount is loud once its holders are a quarter as loud as a listing's must be. It can have hundreds, each
	// of which every juror verifies, and among so many an item of real mail has quiet ones.
	recountMargin = 4
	// A loud recount is long beyond so many times the holders of a listing. A few large relays can be all of an item's
	// holders, but hardly dozens. So those have a part of a share to themselves, and hold up no short one.
	longRecount, longShare = 8, 1.0 / 8
)

// mostFloodShare is smaller in a larger network. In a small one a few relays can have most
// of the mail. In a large one a campaign seldom reaches them and nobody else.
func mostFloodShare(peers int) float64 { return lo.Clamp(150/float64(peers), 0.5, 3) }

type flood struct {
	// presence has a level for each holder, which is in how many items with enough holders it has lately been.
	presence *flow.Ration
	need     int
	// First listings and recounts have half of the share each, so that neither crowds the other out.
	firsts, recounts, long *queue

	planned, share, most float64
	setAt                time.Duration
	// harmsUntil is an epoch after another item was last slow to be listed.
	harmsUntil time.Duration
}

func newFlood(seat role.Seat, planned float64) flood {
	need, most := seat.Sizes().Need, mostFloodShare(seat.Rules.Roster.Len())
	return flood{
		presence: flow.NewRation(planned, seat.Rules.Roster.Len(), need, seat.EpochLength()), need: need,
		firsts: newQueue(), recounts: newQueue(), long: newQueue(),
		planned: planned, share: most, most: most,
	}
}

// Succeed takes over what the last version's prover knew of floods. The first sweep would otherwise prove a whole window of junk as ordinary mail.
func (p *Prover) Succeed(now role.Moment, last *Prover) {
	p.ration.Succeed(now.Mono, last.ration)
	p.flood.presence.Succeed(now.Mono, last.flood.presence)
	p.flood.share, p.flood.harmsUntil = last.flood.share, last.flood.harmsUntil
}

func (f *flood) queues() []*queue { return []*queue{f.firsts, f.recounts, f.long} }

func (f *flood) queueFor(next plan) *queue {
	switch {
	case next.urgent():
		return f.firsts
	case len(next.all) > longRecount*f.need:
		return f.long
	}
	return f.recounts
}

// standsOut says whether the quietest of some holders do, as many as a listing takes, if they are taken to be some times as loud.
func (f *flood) standsOut(now role.Moment, times float64, holders ...roster.ID) bool {
	slices.SortFunc(holders, f.presence.Quieter)
	return f.presence.StandsOut(now.Mono, math.Log(times)+f.presence.Price(now.Mono, holders[:min(f.need, len(holders))]))
}

// OthersFlood says whether loud items wait, and this peer is not as loud as their holders.
func (p *Prover) OthersFlood() bool {
	const few = 4
	waiting := lo.SumBy(p.flood.queues(), func(q *queue) int { return q.State("").Waiting })
	return waiting > few && !p.flood.standsOut(p.now, 1, p.seat.Self)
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
	most := f.most
	if !now.Crowded { // Then it is lines or disks that have slowed the tempo, and those carry no less for that.
		most /= max(1, now.Tempo)
	}
	f.share, f.setAt = lo.Clamp(f.share, leastFloodShare, most), now.Mono
}

// pay charges a loud queue for a proof of so many reports, whoever sent it: the keepers of a flood seldom pick the same items.
// It can save up for a second.
func (f *flood) pay(now time.Duration, q *queue, reports int) {
	if slices.Contains(f.queues(), q) {
		perSecond := f.share * f.planned / 2 * float64(f.need) * lo.Ternary(q == f.long, longShare, 1)
		q.paidAt = max(q.paidAt, now-time.Second) + time.Duration(float64(reports)/perSecond*float64(time.Second))
	}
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
