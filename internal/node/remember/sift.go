package remember

import (
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Sift says of each name whether [Store.Search] may find it, or be unsure. It reads no file, and takes
// each lock once, where a search for each of a message's keys would take thousands. It looks in the order of a search.
func (s *Store) Sift(names []evidence.Item, now time.Time) (maybe []bool) {
	hashes, maybe := make([]uint64, len(names)), make([]bool, len(names))
	for i, name := range names {
		hashes[i] = hashOf(name)
	}
	s.mu.RLock()
	unsure := s.trustedUntil < math.MaxUint32 || s.hasNewGap()
	for i, hash := range hashes {
		maybe[i] = s.gaps.mayHide(hash, now)
	}
	s.mu.RUnlock()

	if f := s.follower.Load(); f != nil {
		f.readUnnoted(func() {
			for i, name := range names {
				maybe[i] = maybe[i] || f.unnotedAt(name) > 0
			}
		})
	}

	s.mu.RLock()
	generations := s.generations
	unsure = unsure || s.unlisted || s.closed || s.overflowed || s.overdue.Load() > 0
	for i, hash := range hashes {
		maybe[i] = maybe[i] || s.pending[hash] > 0
	}
	s.mu.RUnlock()
	if unsure || slices.ContainsFunc(generations, func(g *generation) bool { return g.file == nil }) {
		return slices.Repeat([]bool{true}, len(names))
	}
	for _, g := range generations {
		for i, hash := range hashes {
			maybe[i] = g.sieve.mayHave(hash) || maybe[i]
		}
	}
	return maybe
}
