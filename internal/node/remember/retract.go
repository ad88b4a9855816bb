package remember

// A node that lacks a roster version believes members whom that has expelled. This file takes back what they may have made it note.

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Retract drops the notes of some time or later. The true ones are then taken from the list, or fetched again. It does not wait for the disk.
func (s *Store) Retract(since time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trustedUntil = min(s.trustedUntil, seconds(since))
}

// retract does the work of Retract, if there is any.
func (f *follower) retract() error {
	s := f.store
	s.mu.RLock()
	until := s.trustedUntil
	s.mu.RUnlock()
	if until == math.MaxUint32 {
		return nil
	}
	if err := s.Lose(); err != nil { // A false note may have taken the place of an older one.
		return err
	}
	for i, g := range s.generations {
		if g.newest < until {
			continue
		}
		kept, err := merger{old: g, until: until}.write(s.dir)
		if err != nil {
			return err
		}
		s.replace(slices.Replace(slices.Clone(s.generations), i, i+1, kept))
		g.close()
	}
	isLate := func(_ uint64, at uint32) bool { return at >= until }
	s.loose.mu.Lock()
	maps.DeleteFunc(s.loose.notes, isLate)
	s.loose.unsaved = true
	s.loose.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.missed++
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.pending, isLate)
	s.gaps.lost = true // A fetch may have begun since Lose.
	if s.trustedUntil == until {
		s.trustedUntil = math.MaxUint32
	}
	return nil
}
