// Package feed is the end of a fingerprint's way: it keeps the updates that juries
// have certified, makes the list of them, and knows whether that list can be believed.
// Members and followers share it.
//
// Invariant: an entry is listed only once its update is synced, so a peer never
// denies after a crash what it showed before.
package feed

import (
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// Feed is a peer's updates, of all roster versions.
type Feed struct {
	List *list.List
	// Updates is kept level with the neighbours'.
	Updates *gossip.Set
	// Standing is as of the last Judge and FindGaps.
	Standing Standing

	// Epoch is the highest of any update on the list.
	Epoch uint64
	// Newest is the time of the newest update, and NewestAt when it came. One from the log came at 0.
	Newest   time.Time
	NewestAt time.Duration
	// CurrentUntil is when fewer than half of the juries will have a fresh update. Asking
	// for all would make every peer stale whenever any one jury stalled.
	CurrentUntil time.Duration

	disk       *store.Disk
	unsynced   flow.FIFO[unsynced]
	freshUntil map[uint64][]time.Duration // by roster version, then jury
	catchUp
}

type unsynced struct {
	mark       store.Mark
	update     rules.Update
	came       time.Duration
	freshUntil time.Duration
	juries     int
}

// New returns an empty feed. wants says which periods' updates are worth fetching.
func New(disk *store.Disk, wants func(wire.Period) bool) *Feed {
	return &Feed{
		List: list.New(), Updates: gossip.NewSet(gossip.Updates, wire.Update, 0, disk, wants),
		Standing: Standing{Gaps: true}, CurrentUntil: -1, disk: disk, freshUntil: map[uint64][]time.Duration{},
	}
}

// NameOf returns the name in gossip of the update whose proposal has this digest.
func NameOf(digest [32]byte) gossip.ID { return gossip.ID(digest[:]) }

// Take logs an update. juries is how many its version has; or 0 if a later version
// is in force in its epoch, and then it does not show the list to be current.
func (f *Feed) Take(now role.Moment, verified rules.VerifiedUpdate, juries int) bool {
	u := verified.Update()
	// Both clocks must find it recent: ours may be slow, and a liar can deliver an old update late.
	age := max(0, now.Wall.Sub(u.Time))
	if age >= params.Fresh && !slices.ContainsFunc(u.Entries, f.adds) {
		// Lying proposers can hoard such updates. Passed on, they would put every peer behind its neighbours.
		f.Updates.Dismiss(u.Period, NameOf(verified.Digest()))
		f.taken++
		return true
	}
	body, ok := f.disk.Append(u.Message())
	if !ok {
		return false
	}
	f.Updates.Add(u.Period, NameOf(verified.Digest()), body)
	f.taken++
	f.unsynced.Push(unsynced{f.disk.Appended(), u, now.Mono, now.Mono - min(age, 2*params.Fresh) + params.Fresh, juries})
	return true
}

// adds says whether an entry would change the list, now or as others expire.
func (f *Feed) adds(e rules.Entry) bool {
	listed, _ := f.List.LookupSince(e.Item, e.CountedIn)
	return listed.Count < e.Count
}

// Synced lists the entries whose updates have reached the disk.
func (f *Feed) Synced() {
	for f.unsynced.Len() > 0 && f.disk.Safe(f.unsynced.Front().mark) {
		u := f.unsynced.Pop()
		f.show(u.update, u.came)
		if u.juries == 0 {
			continue
		}
		if f.freshUntil[u.update.Version] == nil {
			f.freshUntil[u.update.Version] = slices.Repeat([]time.Duration{-1}, u.juries)
		}
		fresh := f.freshUntil[u.update.Version]
		fresh[u.update.Jury] = max(fresh[u.update.Jury], u.freshUntil)
		f.CurrentUntil = max(f.CurrentUntil, slices.Sorted(slices.Values(fresh))[len(fresh)/2])
	}
}

func (f *Feed) show(u rules.Update, came time.Duration) {
	f.List.Add(u.Entries...)
	f.Epoch = max(f.Epoch, u.Epoch)
	if u.Time.After(f.Newest) {
		f.Newest, f.NewestAt = u.Time, came
	}
}

// Replay takes an update from the log.
func (f *Feed) Replay(m wire.Message, body store.Ref) {
	if u, err := rules.ReadUpdate(m); err == nil {
		f.Updates.Add(u.Period, NameOf(u.Digest()), body)
		f.show(u, 0)
		f.floor = f.Epoch
	}
}

// Find returns an update that holds an entry. It reads the log, so it is slow.
func (f *Feed) Find(e rules.Entry) (rules.Update, bool) {
	for _, period := range f.Updates.Periods() {
		if period.Epoch < e.CountedIn || period.Epoch > e.CountedIn+rules.Window {
			continue
		}
		for _, id := range f.Updates.IDs(period) {
			m, _ := f.Updates.Read(period, id)
			if u, err := rules.ReadUpdate(m); err == nil && slices.Contains(u.Entries, e) {
				return u, true
			}
		}
	}
	return rules.Update{}, false
}

// Expire forgets the updates of the epochs before one, and of the versions before one.
func (f *Feed) Expire(epoch, version uint64) {
	f.Updates.Expire(epoch)
	maps.DeleteFunc(f.freshUntil, func(v uint64, _ []time.Duration) bool { return v < version })
}
