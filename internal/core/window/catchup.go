package window

import (
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// CaughtUp says whether the keeper has its committee's saved reports, but for those that are still fresh.
func (k *Keeper) CaughtUp() bool { return k.caughtUp && !k.lagging }

// judgeCatchUp finds that the keeper has caught up once it is level with enough of its mates, and a third of its other
// partners, among whom are the last version's keepers. Or once all that it may have missed has expired.
// It goes on finding that, round after round, so that after an absence it need not wait for what it had before.
func (k *Keeper) judgeCatchUp(now role.Moment, heard func(roster.ID) bool) {
	if !now.Connected || now.ClockIsWrong {
		k.CatchUpAnew(now)
	}
	waited, patience := now.Mono-k.roundAt, k.seat.EpochLength()/2
	defer k.inheritPast(now)
	if waited == 0 || k.caughtUp && waited <= patience {
		return
	}
	// Liars can be the first to answer, so it waits for all who are still serving it. But they can do that without end.
	awaited := lo.CountBy(k.partners, func(p *partner) bool {
		return !k.isLevel(p) && (heard(p.id) || !k.store.whole) && now.Mono < max(k.behindAt, p.answered)+params.Lag
	})
	mates, others := k.partners[:len(k.seat.Router.Mates)], k.partners[len(k.seat.Router.Mates):]
	fetched := k.enough(now, mates) && lo.CountBy(others, k.vouches) >= len(others)/3 || lo.CountBy(k.partners, k.isLevel) == len(k.partners)
	filled, lost := k.judgeAbsence(mates)
	fetched = fetched && (filled || lost) || k.founded(now, mates)
	expired := waited > time.Duration(k.seat.Rules.Reach()+keptEpochs)*k.seat.EpochLength()
	if fetched && (awaited == 0 || waited > patience) || expired {
		k.caughtUp, k.levelIn, k.roundAt, k.roundIn = true, min(max(k.levelIn, k.roundIn), now.Epoch), now.Mono, now.Epoch
		v, lostIn := k.seat.Rules, min(k.store.lostIn, now.Epoch)
		if expired {
			lostIn = 0
		} else if lost {
			lostIn, k.store.FoundLoss = now.Epoch, true
		}
		k.store.improve(true, lostIn)
		k.store.markLevel(v.Roster.Version, k.levelIn)
		if len(v.Later) == 0 && v.Layout.Committees() <= rules.Keepers { // It keeps every item, so the next version finds it level too.
			k.store.markLevel(v.Roster.Version+1, k.levelIn)
		}
	}
}

// judgeAbsence is for a keeper that has lost nothing itself, but has been away. What a majority saved meanwhile is filled in
// by a mate that has caught up with its past, or by half of the committee that have theirs. It may be lost if a majority have not.
func (k *Keeper) judgeAbsence(mates []*partner) (filled, lost bool) {
	if k.caughtUp || k.store.lostIn != 0 || k.store.seemsNew || k.roundIn < k.seat.Rules.Roster.FromEpoch {
		return true, false
	}
	level := lo.Filter(mates, func(p *partner, _ int) bool { return k.isLevel(p) })
	intact := lo.CountBy(level, func(p *partner) bool { return p.word&(hasPast|firstStart) != 0 || k.mayBeNew(p) })
	majority := k.seat.Rules.Layout.Majority(k.seat.Committee())
	filled = len(mates)-intact < majority || lo.SomeBy(level, (*partner).bearsPast)
	return filled, !filled && len(level)-intact >= majority
}

// mayBeNew says whether a partner has joined with this version, which the keeper has yet to see at work. A copied folder shows no first start.
func (k *Keeper) mayBeNew(p *partner) bool {
	v := k.seat.Rules
	return v.Previous != nil && p.id >= v.Previous.NextID && k.levelIn <= v.Roster.FromEpoch+1
}

func (p *partner) bearsPast() bool { return p.word&(hasPast|isCaughtUp) == hasPast|isCaughtUp }

// inheritPast ends the doubt of a keeper that had lost its reports, once it has all those of a mate that lacks none, or of every other partner.
// Any partner will do for a newcomer, whose mates may all be new.
func (k *Keeper) inheritPast(now role.Moment) {
	s, version := k.store, k.seat.Rules.Roster.Version
	if !k.caughtUp || s.lostIn == 0 && s.pastFrom <= version {
		return
	}
	gave := func(p *partner) bool { return p.bearsPast() && p.word&hasMore == 0 && len(p.settled(now)) == 0 }
	mates, others := k.partners[:len(k.seat.Router.Mates)], k.partners[len(k.seat.Router.Mates):]
	if previous := k.seat.Rules.Previous; previous != nil && k.seat.Self >= previous.NextID {
		mates = k.partners
	}
	switch {
	case k.hasPast(s.oldest): // All that it had lost has expired.
		s.MarkWhole()
	case lo.SomeBy(mates, gave):
		s.inherit(version, k.believed)
	case len(others) > 0 && lo.EveryBy(others, gave):
		theirs := k.poll(others).most(now)
		if s.inherit(version, theirs); now.Epoch > k.seat.Rules.Roster.FromEpoch { // By now they name the elders that they have not heard.
			k.hearAllBut(theirs)
		}
	}
}

func (k *Keeper) hasPast(epoch uint64) bool {
	return k.store.hasPast(k.seat.Rules.Roster.Version, epoch)
}

// HasAll says whether the keeper has all of an item's saved reports that count in an epoch, but for those that are still fresh.
// Being level with mates that are as empty as it is shows nothing. Then the reports can have come only from the item's twin.
func (k *Keeper) HasAll(item evidence.Item, epoch uint64) bool {
	if k.lostEarlier(item, epoch) {
		return false
	}
	if k.hasPast(epoch) {
		return true
	}
	twin := int(k.keepersOf(item)[1])
	return twin != k.seat.Committee() && lo.SomeBy(k.partners, func(p *partner) bool {
		return p.committee == twin && (p.run == 0 || p.word&hasPast != 0) // If that one is silent, mates have others.
	})
}

// LostUntil returns the last epoch in which reports count that the keeper and all its mates may have lost, or 0.
func (k *Keeper) LostUntil() uint64 {
	if s := k.store; s.lostIn != 0 && s.lostIn != blank {
		return s.lostIn + s.reach
	}
	return 0
}

// CatchUpAnew is for a keeper that has been cut off, or whose clock has made it ignore some epochs.
func (k *Keeper) CatchUpAnew(now role.Moment) {
	k.caughtUp, k.behindAt, k.roundAt, k.roundIn = false, now.Mono, now.Mono, now.Epoch
	for _, p := range k.partners {
		p.since, p.answered, p.askAt = 0, p.askedAt, 0
	}
}

func (k *Keeper) isLevel(p *partner) bool { return p.levelAt > k.roundAt }

func (k *Keeper) vouches(p *partner) bool { return k.isLevel(p) && p.word&isWhole != 0 }

// enough says whether the keeper is level with all its mates, or with so many that have lost nothing that one is in every majority.
// The keeper may be one of those. Until the version begins, a newcomer that has yet to catch up is left out: it has nothing, and has signed for nothing.
// After that, one is left out if this is its first start, and the keeper is level with it.
func (k *Keeper) enough(now role.Moment, mates []*partner) bool {
	size, whole := 0, 0
	weigh := func(id roster.ID, vouches, lostNothing bool) {
		previous := k.seat.Rules.Previous
		early := now.Epoch < k.seat.Rules.Roster.FromEpoch && previous != nil && id >= previous.NextID
		if vouches || !early && !lostNothing {
			size++
		}
		if vouches {
			whole++
		}
	}
	weigh(k.seat.Self, k.store.whole, k.store.FirstStart)
	for _, p := range mates {
		weigh(p.id, k.vouches(p), k.isLevel(p) && p.word&firstStart != 0)
	}
	return whole > 0 && 2*whole >= size || k.borneOut(mates) || lo.CountBy(mates, k.isLevel) == len(mates)
}

func (k *Keeper) isSteady(p *partner) bool { return k.vouches(p) && p.word&isCaughtUp != 0 }

// founded is for a founder, whose other partners may never start, and have no earlier version's reports.
func (k *Keeper) founded(now role.Moment, mates []*partner) bool {
	if now.Founding == 0 || k.seat.Rules.Roster.Version > 1 {
		return false
	}
	intact := 1 + lo.CountBy(mates, func(p *partner) bool { return k.isLevel(p) && p.word&hasPast != 0 })
	return intact >= k.seat.Rules.Layout.Majority(k.seat.Committee()) && now.Founding.Suffices(lo.SomeBy(mates, k.isSteady))
}

// borneOut is for a keeper that knows of no loss, as after a reboot. Over a third of its committee will do, if they have stayed caught up.
func (k *Keeper) borneOut(mates []*partner) bool {
	steady := lo.CountBy(mates, k.isSteady)
	return !k.store.whole && k.store.lostIn == 0 && 3*steady > len(mates)+1
}
