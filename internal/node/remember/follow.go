package remember

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/chime"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// pollEvery is well within what the list keeps of its changes, and far less than a listing lasts.
const pollEvery = time.Second

// maxWaiting bounds the listings that wait in memory while a node is stale. That is more than the largest network plans for an epoch.
const maxWaiting = 1 << 16

// List is what a store needs of a [list.List].
type List interface {
	ChangesToRemember(cursor uint64, limit int) (changes []list.Entry, next uint64, ok bool)
	Counted(yield func(list.Entry) bool)
	Held() []list.Entry
	Withdrawn(item evidence.Item) bool
	Lookup(item evidence.Item) (list.Entry, bool)
	Bars() rules.Bars
	Oldest() uint64
	Doubt() list.Doubt
}

// Follow loads the store, and writes down all that a list lists. Then run goes on doing so until its ctx is done. A listing is
// dated by the start of the epoch in which it was counted, so that an old log does not make it new.
//
// The notes that a crash loses must be of listings that the log still has. So the caller must give the list as the log
// has left it, before anything can expire, and must call [Store.Save] before it deletes any of the log.
//
// A stale node may lack the roster that shows a listing to be forged, so its notes wait until it is current, or for an epoch.
func (s *Store) Follow(l List, stale func() bool, startOf func(epoch uint64) time.Time, log *slog.Logger) (run func(context.Context)) {
	if err := s.Load(); err != nil {
		log.Warn("some past listings cannot be read", "error", err)
	}
	f := &follower{store: s, list: l, startOf: startOf, log: log, cursor: math.MaxUint64, taken: map[evidence.Item]uint32{}}
	s.follower.Store(f)
	f.poll()
	f.flush()
	f.stale = stale
	return f.run
}

// Save has Follow write all that the list has had so far, and says whether that is on disk.
func (s *Store) Save(ctx context.Context) bool {
	tried := make(chan bool, 1)
	select {
	case s.saves <- tried:
	case <-ctx.Done():
		return false
	}
	select {
	case saved := <-tried:
		return saved
	case <-ctx.Done():
		return false
	}
}

func (f *follower) run(ctx context.Context) {
	defer f.store.Close()
	flushes := time.NewTicker(f.epoch())
	defer flushes.Stop()
	var saving []chan bool
	for due := false; ; {
		f.poll()
		switch waits := f.givesWay(); {
		case !waits && saving != nil && f.heldSince.IsZero():
			saved := f.flush()
			flushes.Reset(f.epoch() * 3 / 2) // The log loses an epoch in each, and one flush will do.
			for _, tried := range saving {
				tried <- saved
			}
			saving = nil
		case !waits && due || f.store.hasFetched():
			f.flush()
		}
		due = false
		select {
		case <-chime.Next(pollEvery):
			f.store.look()
		case <-f.store.fetched:
		case tried := <-f.store.saves:
			saving = append(saving, tried)
		case <-flushes.C:
			due = true
		case <-ctx.Done():
			f.poll()
			f.flush()
			return
		}
	}
}

// givesWay says whether a flush should wait. It costs the disk as much as fifteen syncs of the log, which is kept meanwhile.
func (f *follower) givesWay() bool {
	return f.store.Busy.Load() && time.Since(f.flushedAt) < f.patience
}

type follower struct {
	store   *Store
	list    List
	startOf func(epoch uint64) time.Time
	log     *slog.Logger
	// stale is nil for the first poll. heldSince is when changes began to wait for it.
	stale     func() bool
	heldSince time.Time
	// failing keeps a full disk from being tried before the next flush is due.
	failing bool
	// patience is drawn, so that nodes which share a disk do not all lose theirs at once.
	flushedAt time.Time
	patience  time.Duration

	// mu guards the rest. It is never held while the disk is used.
	mu sync.Mutex
	// taken has the listings up to cursor that no poll has seen yet. oldest is the list's, as they were taken.
	taken          map[evidence.Item]uint32
	cursor, oldest uint64
	// missed counts the times that the list no longer had all the changes, since it was last read whole.
	missed int
}

// take is called with mu held. Changes are taken even while stale: the list does not keep them, and they may be expiring.
func (f *follower) take() {
	f.oldest = f.list.Oldest()
	changes, next, ok := f.list.ChangesToRemember(f.cursor, math.MaxInt)
	if f.cursor = next; !ok {
		f.missed++
	}
	for _, e := range changes {
		if e.Count > 0 { // One that was dropped has been noted before.
			name := f.nameOf(e)
			f.taken[name] = max(f.taken[name], uint32(max(f.startOf(e.CountedIn).Unix(), 0)))
		}
	}
}

// level says whether the store has all that the list has now.
func (f *follower) level() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.take()
	return f.missed == 0
}

// unnoted returns the time of a listing that has no note yet, or 0. It may have come and expired since the last poll.
func (f *follower) unnoted(item evidence.Item) (at uint32) {
	f.readUnnoted(func() { at = f.unnotedAt(item) })
	return at
}

// readUnnoted lets read call unnotedAt.
func (f *follower) readUnnoted(read func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.oldest != f.list.Oldest() {
		f.take()
	}
	f.store.mu.RLock()
	defer f.store.mu.RUnlock()
	read()
}

func (f *follower) unnotedAt(item evidence.Item) uint32 {
	return max(f.taken[item], f.store.held[item])
}

// awaited returns a test for the notes of entries that wait for their lease now. Those are written as they are shown, or lapse.
func (f *follower) awaited() func(rules.Note) bool {
	oldest, hashes := f.list.Oldest(), map[uint64]bool{}
	for _, e := range f.list.Held() {
		hashes[hashOf(f.nameOf(e))], hashes[hashOf(AsReported(e.Item))] = true, true
	}
	return func(n rules.Note) bool { return n.CountedIn >= oldest && hashes[n.Hash] }
}

// hold has the store hold what was taken.
func (f *follower) hold() (held map[evidence.Item]uint32, missed int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.take()
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	if len(f.store.held) == 0 { // As it usually is.
		f.store.held, f.taken = f.taken, nil
	}
	for item, at := range f.taken {
		f.store.held[item] = max(f.store.held[item], at)
	}
	f.taken = map[evidence.Item]uint32{}
	return f.store.held, f.missed
}

func (f *follower) epoch() time.Duration { return f.startOf(2).Sub(f.startOf(1)) }

func (f *follower) poll() {
	if err := f.retract(); err != nil && !f.failing {
		f.failing = true
		f.log.Warn("past listings that expelled members may have forged cannot be deleted; free some space", "error", err)
	}
	f.makeRoom() // For the notes that are fetched.
	held, missed := f.hold()
	if len(held) == 0 && missed == 0 {
		return
	}
	if f.stale != nil && f.stale() {
		if f.heldSince = cmp.Or(f.heldSince, time.Now()); time.Since(f.heldSince) < f.epoch() && len(held) < maxWaiting {
			return
		}
	}
	if missed > 0 {
		for e := range f.list.Counted {
			f.note(f.nameOf(e), f.startOf(e.CountedIn))
		}
	}
	for item, at := range held {
		if f.stands(item, at) {
			f.note(item, time.Unix(int64(at), 0))
		}
	}
	f.heldSince = time.Time{}
	f.mu.Lock()
	f.missed -= missed
	f.mu.Unlock()
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	f.store.held = map[evidence.Item]uint32{}
}

func (f *follower) note(item evidence.Item, at time.Time) {
	f.store.loose.add(note{hashOf(item), seconds(at)})
	f.store.Note(item, at)
	f.makeRoom()
}

func (f *follower) makeRoom() {
	if f.store.crowded() && !f.failing {
		f.flush()
	}
}

// flush says whether all that the store has been given is on disk.
func (f *follower) flush() (saved bool) {
	f.flushedAt, f.patience = time.Now(), time.Minute+rand.N(2*time.Minute)
	s := f.store
	s.mu.RLock()
	walked := s.gaps.walked
	s.mu.RUnlock()
	err := s.Flush()
	f.failing = err != nil
	if err = cmp.Or(err, s.archive.flush()); err != nil {
		f.log.Warn("past listings cannot be written, so the log that has them is kept; free some space, or delete a file that cannot be read", "error", err)
	}
	if s.unread != nil {
		f.log.Warn("some past listings cannot be read; if that lasts, delete their file, and they are fetched again", "error", s.unread)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && s.overflowed {
		err = errOverflowed
	}
	if err != nil {
		s.unsaved = fmt.Errorf("%w: %w", ErrUnsaved, err)
		return false
	}
	s.unsaved, s.gaps.saved = nil, walked
	return true
}

// hasFetched says whether only a flush keeps the store from being whole.
func (s *Store) hasFetched() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.unsaved == nil && s.gaps.saved.Before(s.gaps.walked)
}

func (s *Store) crowded() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.pending) >= maxPending/4
}
