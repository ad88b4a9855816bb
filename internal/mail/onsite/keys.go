package onsite

// This file tells what else was reported with a key.

import (
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

// KeysWith returns all the keys of the latest report that has this one, and that stands.
func (s *Reports) KeysWith(key []byte, now time.Time) [][]byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, r := range slices.Backward(s.listingOf(key).reports) {
		if r.stands(now) {
			return lo.Map(r.Keys, func(match client.Match, _ int) []byte { return []byte(bytesOf(match)) })
		}
	}
	return nil
}
