package window

// A report that comes late must still meet those with which it counted, though they have expired since.
// So a segment that has expired is spare: it stays for as long as a late proof could have its reports, and no others need its room.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// carryEpochs is by how many files a spare shelf moves on, when its own is about to be dropped.
const carryEpochs = 32

// firstCounting returns the first epoch whose reports count in one that can be asked for.
func (s *Store) firstCounting() uint64 { return rules.Before(s.oldest, s.reach) }

// spare returns the segments that end before an epoch.
func (s *Store) spare(firstCounting uint64) []*segment {
	_, end := s.find(firstCounting)
	return s.segments[:end]
}

// Expire takes the first epoch whose count can be asked for.
func (s *Store) Expire(oldest uint64) {
	s.oldest = oldest
	s.own.forget(s.firstCounting())
	s.forget(rules.Before(s.firstCounting(), rules.MaxLate))
	for _, g := range s.spare(rules.Before(oldest+keptEpochs, s.reach)) {
		for _, on := range g.shelves {
			if on.file < oldest+keptEpochs {
				on.file, s.unlogged[on] = max(on.file, oldest)+carryEpochs, len(on.entries)
			}
		}
	}
}

// forget drops the segments that end before an epoch.
func (s *Store) forget(before uint64) {
	s.forgotten = max(s.forgotten, before)
	gone := s.spare(s.forgotten)
	for _, g := range gone {
		s.reports -= g.reports
		for _, on := range g.shelves {
			delete(s.unlogged, on)
		}
	}
	if len(gone) > 0 {
		s.changed = slices.DeleteFunc(s.changed, func(on *shelf) bool { return on.epoch <= gone[len(gone)-1].last })
		s.segments = slices.Delete(s.segments, 0, len(gone))
		s.setShare(s.share)
	}
}

// makeRoom drops spare segments, the oldest first, until so many more reports fit in half of the memory.
func (s *Store) makeRoom(reports int, firstCounting uint64) {
	for s.reports+reports > half {
		spare := s.spare(firstCounting)
		if len(spare) == 0 {
			s.forget(firstCounting)
			return
		}
		s.forget(spare[0].last + 1)
	}
}

// forgetUnprovable drops the spare reports that are too old for the version in force, or all of them if the peer's memory is tight.
func (k *counter) forgetUnprovable(now role.Moment, alone bool) {
	switch s, first := k.store, k.firstDate(); {
	case now.StoredBytes >= params.TightBytes:
		s.forget(s.firstCounting())
	case alone && k.seat.Rules.Roster.FromEpoch < s.oldest+keptEpochs: // A longer window would make them seem to count.
		s.forget(first)
	case k.inForce(now):
		s.forget(min(first, s.firstCounting()))
	}
}

func (k *counter) firstDate() uint64 { return k.seat.Rules.Roster.FirstDate(k.seat.EpochLength()) }

// latecomers has the items that have gained a report which was no longer fresh, with the earliest date of those.
type latecomers struct {
	items flow.FIFO[evidence.Item]
	since map[evidence.Item]uint64
}

func (k *Keeper) noteLate(now role.Moment, r *record) {
	if r.epoch+rules.Hold > now.Epoch || !k.keptIn(now, r.epoch) {
		return
	}
	if since, waits := k.late.since[r.item]; waits {
		k.late.since[r.item] = min(since, r.epoch)
	} else if records, _ := k.store.survey(r.item, r.epoch); records >= k.seat.Sizes().Need {
		k.late.since[r.item] = r.epoch
		k.late.items.Push(r.item)
	}
}

// lookBack has the prover look at a latecomer in each epoch since in which it has a report, if some other had expired by its next.
func (k *Keeper) lookBack(now role.Moment) {
	reach := k.seat.Rules.Reach()
	for room := 16 * max(1, now.Budget(params.TickReports)); room > 0 && k.late.items.Len() > 0; {
		item := k.late.items.Pop()
		since := k.late.since[item]
		delete(k.late.since, item)
		dates := append(k.store.dates(item, rules.Before(since, reach)), now.Epoch)
		room -= len(dates) + len(k.store.segments)
		for first, last := 0, 0; last+1 < len(dates); last++ {
			for dates[first]+reach < dates[last] {
				first++
			}
			if dates[last] >= since && last-first+1 >= k.seat.Sizes().Need && dates[first]+reach < dates[last+1] {
				k.out.Grown = append(k.out.Grown, role.Growth{Item: item, Epoch: dates[last]})
			}
		}
	}
}

// dates returns, in order, the epochs of an item's records from about one on.
func (s *Store) dates(item evidence.Item, from uint64) (dates []uint64) {
	key := keyOf(item)
	for _, g := range s.from(from) {
		for _, r := range g.items[key].records {
			dates = append(dates, r.epoch)
		}
	}
	slices.Sort(dates)
	return dates
}
