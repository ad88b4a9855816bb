package remember

// This file says whether a store is whole: to other members, who rely on its silence only then, and to its operator.

import (
	"errors"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// Why a store is not whole.
var (
	ErrUnsaved    = errors.New("past listings cannot be written")
	errUnread     = errors.New("some past listings cannot be read")
	errUnfetched  = errors.New("past listings are still being fetched")
	errOverflowed = errors.New("more of them have waited for the disk than fit in memory, and the rest are only in the log until a restart")
)

// Whole returns nil if the store has on its disk all that it has missed and can be given. Until then, other members must keep their disks.
func (s *Store) Whole(now time.Time) error {
	unreadable, _ := s.Doubts(now)
	s.mu.RLock()
	defer s.mu.RUnlock()
	switch g := &s.gaps; {
	case s.unsaved != nil:
		return s.unsaved
	case unreadable:
		return errUnread
	case s.hasNewGap() || g.saved.Before(g.foundAt) && now.Sub(g.foundAt) <= MaxAge:
		return errUnfetched
	}
	return nil
}

// Refilled is Whole, but for what a running node has only missed in a cut. It has lost nothing, and its lookups say what they may lack.
func (s *Store) Refilled(now time.Time) error {
	err := s.Whole(now)
	s.mu.RLock()
	defer s.mu.RUnlock()
	if errors.Is(err, errUnfetched) && s.gaps.refilled && !s.gaps.lost {
		return nil
	}
	return err
}

// Awaits returns the members that a fetch cannot reach. It comes after FetchMissed.
func (s *Store) Awaits() []roster.ID { return s.net.Load().Unanswering() }

// word returns what a page says of its store.
func (s *Store) word(now time.Time) byte {
	net := s.net.Load()
	if net == nil {
		return 0
	}
	_, current := net.Current()
	whole := current && s.Whole(now) == nil && !s.lacksAny(now)
	s.mu.RLock()
	defer s.mu.RUnlock()
	switch {
	case whole && s.gaps.doubtedFrom == 0:
		return isWhole
	case s.lacksFrom <= 1:
		return forgot
	}
	return 0
}

// words counts what the members who answered one query have said of themselves.
type words struct{ all, noRoom, whole, forgot int }

func (w *words) add(word byte) {
	w.all++
	if word&noRoom != 0 {
		w.noRoom++
	}
	if word&isWhole != 0 {
		w.whole++
	} else if word&forgot != 0 {
		w.forgot++
	}
}
