package window

// A roster version gives a committee items that others kept: its elders, the committees of the version before.
// Silence does not show that one had nothing to hand over. So each counts as lost until it is heard from: until
// this keeper, or a mate, has taken all from one of its members that still had its past.

import (
	"maps"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// elders is empty if every member kept every item, or none kept any.
type elders struct {
	// seats has the elder in which each member sat.
	seats   map[roster.ID]loss
	unheard losses
	// lastEpoch is the last in which they may have saved reports.
	lastEpoch uint64
	// recalled says that unheard has what the log knows. At first nearly all are, so the log is told only from noteAt on.
	recalled bool
	noteAt   time.Duration
}

func (k *Keeper) newElders(now role.Moment) elders {
	v := k.seat.Rules
	e := elders{seats: map[roster.ID]loss{}, unheard: losses{}, lastEpoch: lo.Clamp(now.Epoch, v.Roster.FromEpoch, v.Roster.FromEpoch+rules.Handover)}
	if v.Previous == nil || v.Previous.WindowEpochs(v.Genesis.Epoch) == rules.Hold-1 {
		return e
	}
	layout := overlay.New(v.Network.ID, v.Previous)
	before := deal{string(v.Previous.Seed), layout.Committees()}
	for c := 0; c < before.committees && before.committees > rules.Keepers; c++ {
		e.unheard[loss{before, c}] = e.lastEpoch
		for _, id := range layout.Members(c) {
			e.seats[id] = loss{before, c}
		}
	}
	return e
}

// recallElders is apart from newElders, since a keeper can be made while the log is still being read.
func (k *Keeper) recallElders() {
	if e := &k.elders; !e.recalled {
		if e.recalled = true; k.eldersNoted() {
			k.hearAllBut(k.store.losses)
		}
	}
}

func (k *Keeper) eldersNoted() bool { return k.store.eldersOf >= k.seat.Rules.Roster.Version }

// tendElders hears the keeper's own elder, and has the unheard ones outlast a restart and the version.
func (k *Keeper) tendElders(now role.Moment) {
	e, s := &k.elders, k.store
	if len(e.seats) == 0 {
		return
	}
	if k.hasEldersPast() {
		k.hear(e.seats[k.seat.Self], 0)
	}
	maps.DeleteFunc(e.unheard, s.isOver)
	if !k.caughtUp || now.Epoch < k.seat.Rules.Roster.FromEpoch {
		e.noteAt = now.Mono + min(params.CompareEvery, k.seat.EpochLength()/2)
	} else if now.Mono >= e.noteAt && !k.eldersNoted() {
		maps.Copy(s.losses, e.unheard)
		s.eldersOf = k.seat.Rules.Roster.Version
		s.noteOnceSafe()
	}
}

func (k *Keeper) hasEldersPast() bool {
	return k.store.hasPast(k.seat.Rules.Roster.Version-1, k.store.oldest)
}

// hear notes that the keeper has all of an elder's reports that are dated after an epoch, which may be 0.
func (k *Keeper) hear(elder loss, after uint64) {
	if after >= k.elders.unheard[elder] {
		return
	}
	if k.elders.unheard[elder] = after; after == 0 {
		delete(k.elders.unheard, elder)
	}
	if k.store.losses[elder] != 0 {
		k.store.setLoss(elder, after)
	}
}

func (k *Keeper) hearAllBut(lacking losses) {
	for elder := range k.elders.unheard {
		k.hear(elder, lacking[elder])
	}
}

// hearPartner is for one from which the keeper has taken all. Until the version begins, the elders still save reports.
func (k *Keeper) hearPartner(now role.Moment, p *partner) {
	switch elder := k.elders.seats[p.id]; {
	case p.word&hasPast == 0 || now.Epoch < k.seat.Rules.Roster.FromEpoch:
	case k.isMate(p):
		k.hearAllBut(p.losses)
	default:
		k.hear(elder, p.losses[elder])
	}
}

// isHandingOver says whether an unheard elder has a member at hand, of whose reports the keeper lacks at most the newest.
func (k *Keeper) isHandingOver(elder loss) bool {
	return lo.SomeBy(k.partners, func(p *partner) bool {
		return k.elders.seats[p.id] == elder && p.levelAt > 0 && k.heard(p.id) && p.word&hasPast != 0 && p.losses[elder] == 0
	})
}

// awaitsElders says whether a partner may be about to hear one, and so should be asked again soon.
func (k *Keeper) awaitsElders(now role.Moment, p *partner) bool {
	return len(k.elders.unheard) > 0 && !k.eldersNoted() && k.isMate(p) && now.Epoch >= k.seat.Rules.Roster.FromEpoch
}
