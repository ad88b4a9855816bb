package plane

// This file chooses the slow reports that a member seals. A large relay is as loud as a flooder, and needs all of its
// reports saved. But a good part of its mail reaches quiet holders too, which no made-up item does.

import (
	"cmp"
	"math"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A ration is a sealer's. Liars who claim real items too can earn places in it, but cannot make it larger.
type ration struct {
	// all bounds the slow reports, and unearned those that their holders have earned no place for.
	all, unearned flow.Bucket
	// earned has the places that each holder has left, in this flood.
	earned map[roster.ID]int
}

// A report that quiet holders share earns so many places. A holder can save up mostEarned.
const placesEarned, mostEarned = 16, 256

// rationRate is enough for the asks of one relay at its limit.
func (p *Plane) rationRate() float64 {
	return max(leastSlowSeals, 2*params.MailPerSecond/float64(p.seat.Rules.Layout.Committees()))
}

// newRation returns so many times a sealer's.
func (p *Plane) newRation(times float64) flow.Bucket {
	return flow.NewBucket(times*p.rationRate(), 2*times*p.rationRate()*sealEvery.Seconds())
}

// setRation takes the most unearned reports a second that a flood leaves room for.
func (p *Plane) setRation(most float64) {
	rate := min(most, p.rationRate())
	p.ration.unearned.Resize(p.now.Mono, rate, max(1, 2*rate*sealEvery.Seconds()))
	if math.IsInf(most, 1) {
		clear(p.ration.earned)
	}
}

// rationSlow returns the reports that have a place. Earned places come first, and holders take turns.
func (p *Plane) rationSlow(slow []asked) (taken []asked) {
	type bid struct {
		asked
		unearned bool
		turn     int
	}
	r, turns := &p.ration, map[roster.ID]int{}
	bids := lo.Map(slow, func(a asked, _ int) bid {
		if p.flooded() && p.hasQuietHolders(a) {
			r.earned[a.Holder] = min(r.earned[a.Holder]+placesEarned, mostEarned)
		}
		turns[a.Holder]++
		b := bid{a, r.earned[a.Holder] == 0, turns[a.Holder]}
		if !b.unearned {
			r.earned[a.Holder]--
		}
		return b
	})
	slices.SortStableFunc(bids, func(a, b bid) int { return cmp.Or(compareFlags(a.unearned, b.unearned), cmp.Compare(a.turn, b.turn)) })
	for _, b := range bids {
		if r.all.Tokens(p.now.Mono) >= 1 && (!b.unearned || r.unearned.Take(p.now.Mono)) && p.spendShare(b.Holder) {
			r.all.Spend(p.now.Mono, 1)
			taken = append(taken, b.asked)
		}
	}
	return taken
}

// hasQuietHolders says whether most of the others who have lately reported an item are not loud.
func (p *Plane) hasQuietHolders(a asked) bool {
	const rows = 64
	p.found = slices.DeleteFunc(p.Shelves.Latest(a.Item, rows, p.found[:0]), func(at shelf.Place) bool { return at.Holder == a.Holder })
	loud := lo.CountBy(p.found, func(at shelf.Place) bool { return p.isLoud(at.Holder) })
	return 2*loud < len(p.found)
}
