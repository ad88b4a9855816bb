package window

// A keeper that has lost nothing still lacks what was saved while it was away. A majority of the committee of that
// time saved it. So the keeper vouches for the past only once, in each committee that has been at work since it
// went, those that it has not found intact are no majority. Or once it is level with a mate that vouches.

import (
	"cmp"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// A pastVersion is one from before the keeper's own.
type pastVersion struct {
	// end is the first epoch of the next.
	end uint64
	// keepers has its members, if each of them kept every item. Otherwise see elders.
	keepers []roster.ID
}

func pastVersions(v *rules.Version) (all []pastVersion) {
	end := v.Roster.FromEpoch
	for _, r := range slices.Backward(lo.Compact(append(slices.Clip(v.Earlier), v.Previous))) {
		past := pastVersion{end: end}
		if r.Len()/r.Sizes.CommitteeSize <= rules.Keepers && r.WindowEpochs(v.Genesis.Epoch) != rules.Hold-1 {
			past.keepers = r.IDs()
		}
		all, end = append(all, past), r.FromEpoch
	}
	return all
}

// judgeAbsence says whether the keeper has what was saved while it was away, or else whether that may be lost.
func (k *Keeper) judgeAbsence(mates []*partner) (filled, lost bool) {
	v := k.seat.Rules
	if k.caughtUp || k.store.lostIn != 0 || k.store.seemsNew || k.roundIn < v.Roster.FromEpoch ||
		lo.SomeBy(mates, func(p *partner) bool { return k.isLevel(p) && p.bearsPast() }) {
		return true, false
	}
	// A copied folder shows no first start. So newcomers are taken to have lost nothing, unless a known mate has.
	isNew := func(p *partner) bool { return p.id >= k.store.firstNew }
	harmed := lo.SomeBy(mates, func(p *partner) bool { return k.isLevel(p) && !p.lostNothing() && !isNew(p) })
	intact := func(p *partner) bool { return p.lostNothing() || isNew(p) && !harmed }
	counts := []headcount{k.countHeads(v.Layout.Members(k.seat.Committee()), intact)}
	for _, past := range k.earlier {
		if past.end > max(k.store.presentIn, k.firstCounting()) {
			counts = append(counts, k.countHeads(past.keepers, intact))
		}
	}
	return lo.EveryBy(counts, headcount.filled), lo.SomeBy(counts, headcount.lost)
}

// meetNewcomers counts members as known, in the order of their ids, once they have shown that they have the past.
func (k *Keeper) meetNewcomers() {
	v, s := k.seat.Rules, k.store
	s.firstNew = cmp.Or(s.firstNew, cmp.Or(v.Previous, v.Roster).NextID)
	first := v.Roster.NextID
	for _, p := range k.partners {
		if k.isMate(p) && p.id >= s.firstNew && p.word&hasPast == 0 {
			first = min(first, p.id)
		}
	}
	s.firstNew = max(s.firstNew, first)
}

// A headcount is what a keeper has found of a committee's members. It leaves out those who now sit where it has no partner.
type headcount struct{ intact, emptied, silent, left int }

func (k *Keeper) countHeads(members []roster.ID, intact func(*partner) bool) (c headcount) {
	for _, id := range members {
		switch p := k.partner(id); {
		case id == k.seat.Self || p != nil && k.isLevel(p) && intact(p):
			c.intact++
		case p != nil && k.isLevel(p):
			c.emptied++
		case p != nil:
			c.silent++
		case !slices.Contains(k.seat.Rules.Roster.IDs(), id):
			c.left++
		}
	}
	return c
}

// filled does not wait for those that have left, if nobody else is missing: they will sign nothing more.
func (c headcount) filled() bool {
	return c.intact >= c.emptied+c.silent+c.left || c.emptied+c.silent == 0
}

func (c headcount) lost() bool { return c.emptied > 0 && c.emptied+c.left > c.intact+c.silent }

// missedPrevious says whether the keeper has the last version's past, but has not been there up to now, or to its end.
func (k *Keeper) missedPrevious(now role.Moment) bool {
	_, sat := k.elders.seats[k.seat.Self]
	return k.store.presentIn < min(now.Epoch, k.seat.Rules.Roster.FromEpoch) && k.hasEldersPast() &&
		(sat || len(k.earlier) > 0 && slices.Contains(k.earlier[0].keepers, k.seat.Self))
}

// judgePresence notes how far the keeper has been there. If it missed the end of the last version, it first makes up for that.
func (k *Keeper) judgePresence(now role.Moment, alone bool) {
	from := k.seat.Rules.Roster.FromEpoch
	switch own, sat := k.elders.seats[k.seat.Self]; {
	case !k.caughtUp || now.Epoch < from:
	case !k.missedPrevious(now) || !sat && k.caughtUpIn >= from || sat && k.isIntact(own):
		k.notePresence(now)
	case !sat: // Its absence has not been judged.
		k.CatchUpAnew(now)
	case alone && k.elders.unheard[own] == 0: // Another has spoken for its elder, so it need not.
		k.store.inherit(k.seat.Rules.Roster.Version, nil)
	}
	k.unsure = k.missedPrevious(now)
}

// isIntact says whether most of an elder's members among the partners have its past, the keeper and another at least.
func (k *Keeper) isIntact(elder loss) bool {
	members := lo.Keys(lo.PickByValues(k.elders.seats, []loss{elder}))
	c := k.countHeads(members, func(p *partner) bool { return p.word&hasPast != 0 && p.losses[elder] == 0 })
	return c.intact > max(1, c.emptied+c.silent)
}

func (k *Keeper) notePresence(now role.Moment) {
	until := now.Epoch
	if k.succeededBy(until) {
		until = k.seat.Rules.Later[0].FromEpoch
	}
	s := k.store
	until = min(max(s.presentIn, until), now.Epoch)
	s.presentIn, s.outdated = until, s.outdated || until != s.presentIn
}
