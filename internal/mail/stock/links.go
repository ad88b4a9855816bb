package stock

// This file makes stock of the linked domains that a relay has long known.

import (
	"encoding/binary"
	"time"

	"tallyfold.org/tallyfold/client"
)

const linkAge = 7 * 24 * time.Hour

// Meet makes stock of a link that was first met a week ago, and never in spam. Only the scorer calls it: it has no lock or bound.
func (s *Stock) Meet(traits []client.Trait, now time.Time, spam bool) {
	if s.met == nil {
		s.met = map[uint64]time.Time{}
	}
	for _, t := range traits {
		if t.Kind != client.Link {
			continue
		}
		for _, member := range t.Members {
			k := binary.BigEndian.Uint64(member)
			if first, ok := s.met[k]; spam {
				s.met[k] = now.Add(1e5 * time.Hour)
			} else if !ok {
				s.met[k] = now
			} else if now.Sub(first) > linkAge {
				s.Learn([]client.Trait{{Members: []client.Hex{member}}}, now)
			}
		}
	}
}
