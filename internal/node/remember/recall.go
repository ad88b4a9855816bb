package remember

import (
	"errors"
	"math"
	"os"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A lookup waits for the files so many times so long. It is counted in turns, so that a pause of the whole process uses up only one.
const (
	patienceTurns = 4
	patienceTurn  = 50 * time.Millisecond
)

// Search returns how long ago an item was last listed, as far as it can tell without waiting for a slow disk.
// Unless it says whole, some file was not read or a fetch has yet to settle it, and there may be a note, or a later one.
func (s *Store) Search(item evidence.Item, now time.Time) (age time.Duration, ok, whole bool) {
	hash := hashOf(item)
	s.mu.RLock()
	trustedUntil := s.trustedUntil
	s.mu.RUnlock()
	lacks := trustedUntil < math.MaxUint32 || s.lacks(hash, now) // A note is taken before its gap is called filled.
	var unnoted uint32
	if f := s.follower.Load(); f != nil { // It is read first, as it is noted before it is let go.
		if unnoted = f.unnoted(item); unnoted > 0 && !f.stands(item, unnoted) {
			unnoted = 0
		}
	}
	at, whole := s.latest(hash, now)
	if at, whole = max(at, unnoted), whole && !lacks; at >= trustedUntil {
		return 0, false, false
	}
	if age = now.Sub(time.Unix(int64(at), 0)); at == 0 || age > MaxAge {
		return 0, false, whole
	}
	return max(age, 0), true, whole
}

// Keep moves an item's note to the newest generation, which is deleted last. Its age stays.
func (s *Store) Keep(item evidence.Item) {
	if at, _ := s.latest(hashOf(item), time.Now()); at > 0 {
		s.Note(item, time.Unix(int64(at), 0))
	}
}

// latest returns 0 for a hash that has no note. While an earlier search is overdue, it does not go to the disk at all.
func (s *Store) latest(hash uint64, now time.Time) (at uint32, whole bool) {
	s.mu.RLock()
	pending, files, unlisted := s.pending[hash], len(s.generations), s.unlisted || s.closed || s.overflowed
	s.mu.RUnlock()
	if files == 0 || s.overdue.Load() > 0 {
		return pending, files == 0 && !unlisted
	}
	if filed, err := s.find(hash, now, (*generation).readCached); err == nil {
		return max(pending, filed), !unlisted
	}
	var settled atomic.Bool // by the search's end, or by giving up on it
	var filed uint32
	var err error
	done := make(chan struct{})
	go func() {
		if filed, err = s.find(hash, now, (*generation).read); settled.Swap(true) {
			s.overdue.Add(-1)
		}
		close(done)
	}()
	for turn := 1; ; turn++ {
		select {
		case <-done:
			return max(pending, filed), err == nil && !unlisted
		case <-time.After(patienceTurn):
			if turn >= patienceTurns && !settled.Swap(true) {
				s.overdue.Add(1)
				return pending, false
			}
		}
	}
}

// find reads the files, and does so again if a flush has replaced one meanwhile.
func (s *Store) find(hash uint64, now time.Time, read blockReader) (at uint32, err error) {
	for tries := 0; tries == 0 || tries < 3 && errors.Is(err, os.ErrClosed); tries++ {
		s.mu.RLock()
		generations, closed := s.generations, s.closed
		s.mu.RUnlock()
		if err = nil; closed {
			return at, os.ErrClosed
		}
		for _, g := range generations {
			if g.file == nil && !g.written.IsZero() && now.Sub(g.written) > MaxAge || g.file != nil && now.Sub(time.Unix(int64(g.newest), 0)) > MaxAge {
				continue // Or one bad sector would leave every lookup in doubt for good.
			}
			noted, failure := g.find(hash, read)
			at, err = max(at, noted), errors.Join(err, failure)
		}
	}
	return at, err
}

// Doubts says what keeps Search from being whole for more than a moment: a file that cannot be read,
// or a fetch that has lasted over a minute.
func (s *Store) Doubts(now time.Time) (unreadable, unfetched bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	age := now.Sub(s.gaps.foundAt)
	unfetched = s.gaps.filled.Before(s.gaps.foundAt) && age > time.Minute && age <= MaxAge
	unreadable = s.unlisted || s.unreadSince(now.Add(-MaxAge))
	for _, g := range s.generations {
		unreadable = unreadable || g.failed.Load() && now.Sub(time.Unix(int64(g.newest), 0)) <= MaxAge
	}
	return unreadable, unfetched
}
