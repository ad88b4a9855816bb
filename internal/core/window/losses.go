package window

// A committee that lacks the past knows it, but the next roster version scatters its members, and gives its items to keepers that have lost nothing.
// So every keeper notes which committees lack it, and mates pool their notes. Those of earlier versions last while most of a committee have them.

import (
	"cmp"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxLosses is how many a page or a note names.
const maxLosses = 256

// A deal is how a version gives items to committees.
type deal struct {
	seed       string
	committees int
}

// A loss is a committee that lacked the past.
type loss struct {
	deal
	committee int
}

// losses has the last epoch in which each was seen.
type losses map[loss]uint64

func (ls losses) pack() (b []byte) {
	newestFirst := slices.SortedFunc(maps.Keys(ls), func(x, y loss) int {
		return cmp.Or(cmp.Compare(ls[y], ls[x]), cmp.Compare(x.seed, y.seed), cmp.Compare(x.committees, y.committees), cmp.Compare(x.committee, y.committee))
	})
	for _, l := range newestFirst[:min(len(ls), maxLosses)] {
		b = appendNumbers(wire.AppendSized(b, []byte(l.seed)), uint64(l.committees), uint64(l.committee), ls[l])
	}
	return b
}

func unpackLosses(b []byte) losses {
	ls := losses{}
	for in, left := wire.NewReader(b), maxLosses; in.More() && left > 0; left-- {
		if l, seenIn := (loss{deal{string(in.Sized()), in.Int()}, in.Int()}), in.Uint64(); in.Err() == nil && l.committees > rules.Keepers {
			ls[l] = seenIn
		}
	}
	return ls
}

func (k *Keeper) deal() deal {
	return deal{string(k.seat.Rules.Roster.Seed), k.seat.Rules.Layout.Committees()}
}

// noteLoss takes the word of a keeper in some committee. The next version's mates give that one a past again, and its clock may be fast.
func (k *Keeper) noteLoss(now role.Moment, committee int, word byte) {
	l := loss{k.deal(), committee}
	switch {
	case l.committees <= rules.Keepers || k.succeededBy(now.Epoch):
	case word&(hasPast|isWhole|firstStart) == isWhole:
		k.store.setLoss(l, now.Epoch)
	case word&hasPast != 0 && !k.succeededBy(k.seat.Rules.Genesis.EpochAt(now.Wall.Add(2*clock.Skew))):
		k.store.setLoss(l, 0)
	}
}

// watches says whether a partner may yet tell of a loss, and so must be asked although the keeper has retired.
func (k *Keeper) watches(now role.Moment, p *partner) bool {
	mayTell := p.mayLack && p.committee != k.seat.Committee() && k.seat.Rules.Layout.Committees() > rules.Keepers
	return mayTell && k.retired(now) && !k.succeededBy(now.Epoch)
}

// setLoss forgets a loss that was seen in epoch 0.
func (s *Store) setLoss(l loss, seenIn uint64) {
	s.outdated = s.outdated || (s.losses[l] == 0) != (seenIn == 0)
	if s.losses[l] = seenIn; seenIn == 0 {
		delete(s.losses, l)
	}
}

// weighLosses believes what most of those who have answered do, and keeps or forgets what most of its committee do.
func (k *Keeper) weighLosses(now role.Moment) {
	if !k.unweighed {
		return
	}
	k.unweighed = false
	k.noteLoss(now, k.seat.Committee(), k.word())
	named, answered := map[loss][]uint64{}, 0
	hear := func(word byte, ls losses) {
		if word&hasPast != 0 || len(ls) > 0 { // An empty disk knows of none.
			answered++
		}
		for l, seenIn := range ls {
			named[l] = append(named[l], seenIn)
		}
	}
	hear(k.word(), k.store.losses)
	for _, p := range k.partners[:len(k.seat.Router.Mates)] {
		hear(p.word, p.losses)
	}
	k.believed = losses{}
	majority, present := k.seat.Rules.Layout.Majority(k.seat.Committee()), k.deal()
	for l, epochs := range named {
		slices.Sort(epochs)
		seenIn := min(epochs[len(epochs)/2], now.Epoch)
		if l.deal == present {
			continue
		}
		if 2*len(epochs) > answered {
			k.believed[l] = seenIn
		}
		switch {
		case !k.inForce(now):
		case answered-len(epochs) >= majority || seenIn+k.store.reach < k.store.oldest:
			k.store.setLoss(l, 0)
		case len(epochs) >= majority && k.store.losses[l] == 0:
			k.store.setLoss(l, seenIn)
		}
	}
}

// lostEarlier says whether an item's home and twin under another version both lacked reports that count in an epoch.
func (k *Keeper) lostEarlier(item evidence.Item, epoch uint64) bool {
	for l, seenIn := range k.believed {
		assigned := rules.AssignBy([]byte(l.seed), l.committees, 1, item)
		twinSeenIn, both := k.believed[loss{l.deal, assigned.Committee(1)}]
		if both && assigned.Home == l.committee && min(seenIn, twinSeenIn)+k.store.reach >= epoch {
			return true
		}
	}
	return false
}
