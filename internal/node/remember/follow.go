package remember

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// pollEvery is well within what the list keeps of its changes, and far less than a listing lasts.
const pollEvery = time.Second

// List is what a store needs of a [list.List].
type List interface {
	Changes(cursor uint64, limit int) (changes []list.Entry, next uint64, ok bool)
	Counted(yield func(item evidence.Item, epoch uint64) bool)
	Withdrawn(item evidence.Item) bool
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
	f := &follower{store: s, list: l, startOf: startOf, log: log, cursor: math.MaxUint64}
	s.mu.Lock()
	s.withdrawn = l.Withdrawn
	s.mu.Unlock()
	f.poll()
	f.flush()
	f.stale = stale
	return f.run
}

// Save returns once Follow has tried to write all that the list has had so far. It returns false if ctx is done first.
func (s *Store) Save(ctx context.Context) bool {
	tried := make(chan struct{})
	select {
	case s.saves <- tried:
	case <-ctx.Done():
		return false
	}
	select {
	case <-tried:
		return true
	case <-ctx.Done():
		return false
	}
}

func (f *follower) run(ctx context.Context) {
	defer f.store.Close()
	polls, flushes := time.NewTicker(pollEvery), time.NewTicker(f.epoch())
	defer polls.Stop()
	defer flushes.Stop()
	var saving []chan struct{}
	for {
		if f.poll(); saving != nil && f.heldSince.IsZero() {
			f.flush()
			flushes.Reset(f.epoch() * 3 / 2) // The log loses an epoch in each, and one flush will do.
			for _, tried := range saving {
				close(tried)
			}
			saving = nil
		}
		select {
		case <-polls.C:
		case tried := <-f.store.saves:
			saving = append(saving, tried)
		case <-flushes.C:
			f.flush()
		case <-ctx.Done():
			f.poll()
			f.flush()
			return
		}
	}
}

type follower struct {
	store   *Store
	list    List
	startOf func(epoch uint64) time.Time
	log     *slog.Logger
	cursor  uint64
	// stale is nil for the first poll. heldSince is when changes began to wait for it.
	stale     func() bool
	heldSince time.Time
	// missed says that the list no longer had all the changes since the last poll.
	missed bool
	// failing keeps a full disk from being tried before the next flush is due.
	failing bool
}

func (f *follower) epoch() time.Duration { return f.startOf(2).Sub(f.startOf(1)) }

func (f *follower) poll() {
	f.makeRoom() // For the notes that are fetched.
	changes, next, ok := f.list.Changes(f.cursor, math.MaxInt)
	f.cursor, f.missed = next, f.missed || !ok
	f.store.mu.Lock() // They are taken even while stale: the list does not keep them, and they may be expiring.
	held := f.store.held
	for _, e := range changes {
		if e.Count > 0 { // One that was dropped has been noted before.
			held[e.Item] = max(held[e.Item], uint32(max(f.startOf(e.CountedIn).Unix(), 0)))
		}
	}
	f.store.mu.Unlock()
	if len(held) == 0 && !f.missed {
		return
	}
	if f.stale != nil && f.stale() {
		if f.heldSince = cmp.Or(f.heldSince, time.Now()); time.Since(f.heldSince) < f.epoch() {
			return
		}
	}
	if f.missed {
		for item, epoch := range f.list.Counted {
			f.note(item, f.startOf(epoch))
		}
	}
	for item, at := range held {
		if !f.list.Withdrawn(item) {
			f.note(item, time.Unix(int64(at), 0))
		}
	}
	f.missed, f.heldSince = false, time.Time{}
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	f.store.held = map[evidence.Item]uint32{}
}

func (f *follower) note(item evidence.Item, at time.Time) {
	f.store.Note(item, at)
	f.makeRoom()
}

func (f *follower) makeRoom() {
	if f.store.crowded() && !f.failing {
		f.flush()
	}
}

func (f *follower) flush() {
	err := f.store.Flush()
	if f.failing = err != nil; f.failing {
		f.log.Warn("new listings will be forgotten at a restart; free some space", "error", err)
	}
}

func (s *Store) crowded() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.pending) >= maxPending/4
}
