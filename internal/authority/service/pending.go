package service

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Motion is a change that some authorities' operators have voted for.
type Motion struct {
	Change change.Change
	For    []sig.PublicKey
	Own    bool // this authority is among those
}

// pending returns the motions in the others' latest ballots, and the operator's own. Those with most votes come first.
func (s *service) pending(own []change.Change) (motions []Motion) {
	places := map[string]int{}
	for i, authority := range s.base.Policy.Authorities {
		var votes []change.Change
		if authority == s.key.Public() {
			votes = own
		} else if s.session != nil {
			votes = s.session.Wishes(i)
		}
		for _, c := range votes {
			if !c.IsMotion() {
				continue
			}
			name := string(c.Encode())
			if _, known := places[name]; !known {
				places[name], motions = len(motions), append(motions, Motion{Change: c})
			}
			if m := &motions[places[name]]; !slices.Contains(m.For, authority) {
				m.For, m.Own = append(m.For, authority), m.Own || authority == s.key.Public()
			}
		}
	}
	slices.SortStableFunc(motions, func(a, b Motion) int { return cmp.Compare(len(b.For), len(a.For)) })
	return motions
}
