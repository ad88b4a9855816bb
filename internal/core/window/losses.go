package window

// A loss is an elder that was never heard from. Later versions give its items to yet other keepers, which have lost nothing.
// So mates pool the losses that they know of, and those last while most of a committee have them.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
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

// A loss is a committee whose reports may not have been handed over.
type loss struct {
	deal
	committee int
}

// losses has the last epoch of each one's missing reports.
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

// cover says whether an item's home and twin under some version both lack reports from an epoch on, and neither is excused.
func (ls losses) cover(item evidence.Item, from uint64, excused func(loss) bool) bool {
	for home, last := range ls {
		assigned := rules.AssignBy([]byte(home.seed), home.committees, 1, item)
		twin := loss{home.deal, assigned.Committee(1)}
		if assigned.Home == home.committee && min(last, ls[twin]) >= max(1, from) && !excused(home) && !excused(twin) {
			return true
		}
	}
	return false
}

// lostEarlier says whether the keepers of an earlier version may have lost reports of an item that count in an epoch.
func (k *Keeper) lostEarlier(item evidence.Item, epoch uint64) bool {
	from := rules.Before(epoch, k.store.reach)
	return k.elders.unheard.cover(item, from, k.isHandingOver) || k.believed.cover(item, from, k.isHandingOver)
}

// setLoss forgets a loss whose last epoch is 0.
func (s *Store) setLoss(l loss, last uint64) {
	if s.losses[l] != last {
		s.noteOnceSafe()
	}
	if s.losses[l] = last; last == 0 {
		delete(s.losses, l)
	}
}

func (s *Store) isOver(_ loss, last uint64) bool { return last+s.reach < s.oldest }

// lossesFor returns those that a page names. Only a mate goes by the elders that the keeper has yet to hear.
func (k *Keeper) lossesFor(p *partner) losses {
	v := k.seat.Rules
	named := lo.OmitBy(k.store.losses, func(l loss, _ uint64) bool { return l.isOf(v.Roster) || slices.ContainsFunc(v.Later, l.isOf) })
	if k.isMate(p) {
		maps.Copy(named, k.elders.unheard)
	}
	if own, sat := k.elders.seats[k.seat.Self]; sat && !k.hasEldersPast() {
		named[own] = k.elders.lastEpoch
	}
	maps.DeleteFunc(named, k.store.isOver)
	return named
}

func (d deal) isOf(r *roster.Roster) bool { return r != nil && d.seed == string(r.Seed) }

// A poll has the epochs with which some keepers name each loss.
type poll struct {
	named    map[loss][]uint64
	answered int
}

// poll asks the keeper and some of its partners.
func (k *Keeper) poll(partners []*partner) poll {
	result, self := poll{named: map[loss][]uint64{}}, &partner{committee: k.seat.Committee(), word: k.word()}
	self.losses = k.lossesFor(self)
	for _, p := range append(slices.Clip(partners), self) {
		if p.word&hasPast == 0 { // An empty disk knows of none.
			continue
		}
		result.answered++
		for l, last := range p.losses {
			result.named[l] = append(result.named[l], last)
		}
	}
	return result
}

// most returns the losses that most of those who have answered name, each with the median of their epochs.
func (p poll) most(now role.Moment) losses {
	most := losses{}
	for l, epochs := range p.named {
		if slices.Sort(epochs); 2*len(epochs) > p.answered {
			most[l] = min(epochs[len(epochs)/2], now.Epoch)
		}
	}
	return most
}

// weighLosses is for those from before the elders. The keeper believes what most of the mates who have answered do, and keeps or forgets what most of its committee do.
// It keeps no new one unless it is alone: the keeper of an earlier version may have just heard from that elder.
func (k *Keeper) weighLosses(now role.Moment, alone bool) {
	if !k.unweighed {
		return
	}
	k.unweighed = false
	mates, majority := k.poll(k.partners[:len(k.seat.Router.Mates)]), k.seat.Rules.Layout.Majority(k.seat.Committee())
	maps.DeleteFunc(mates.named, func(l loss, _ []uint64) bool { return l.isOf(k.seat.Rules.Previous) })
	maps.DeleteFunc(k.store.losses, k.store.isOver)
	k.believed = mates.most(now)
	for l, epochs := range mates.named {
		switch {
		case k.inForce(now) && mates.answered-len(epochs) >= majority:
			k.store.setLoss(l, 0)
		case alone && len(epochs) >= majority && k.store.losses[l] == 0:
			k.store.setLoss(l, k.believed[l])
		}
	}
}
