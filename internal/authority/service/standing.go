package service

// A machine that boots from a snapshot has nothing of its own to show that a vote has ended since. So each authority signs which
// votes stand whenever that changes. All of them keep each one's latest word, and show it with their states. An authority
// hears those before it votes, and one that is handed a later word than its disk has sets aside the votes which that lacks.

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// standings has each authority's latest word on its votes.
type standings struct {
	// saved is on the disk, and is what is shown. It is replaced, and never changed.
	saved map[sig.PublicKey]change.Standing
	// later has those that have been heard of since.
	later map[sig.PublicKey]change.Standing
}

// hearStandings takes those of a colleague's state that are news.
func (s *service) hearStandings(shown map[sig.PublicKey]change.Standing) {
	for _, authority := range s.Policy().Authorities {
		word := shown[authority]
		isNews := word.At.After(s.standings.saved[authority].At) && word.At.After(s.standings.later[authority].At)
		if isNews && word.Verify(s.Network, authority) {
			s.standings.later[authority] = word
		}
	}
}

// endedAfterTheDisk says whether this authority's own word, which its disk lacks, shows that a vote has ended.
func (s *service) endedAfterTheDisk(m motion) bool {
	word, handedBack := s.standings.later[s.key.Public()]
	return handedBack && !m.Given.After(word.At) && !strings.Contains(word.Votes, m.name())
}

// keepStandings saves what has been heard, with a new word of its own if its votes have changed. Old votes must have been set aside.
func (s *service) keepStandings(motions []motion) error {
	all, self := map[sig.PublicKey]change.Standing{}, s.key.Public()
	maps.Copy(all, s.standings.saved)
	maps.Copy(all, s.standings.later)
	own := change.Standing{At: time.Now().UTC()}
	for _, m := range motions[:min(len(motions), change.MaxChanges)] {
		own.Votes += m.name()
	}
	if own.Votes != all[self].Votes {
		if !own.At.After(all[self].At) { // The clock was set back.
			own.At = all[self].At.Add(time.Nanosecond)
		}
		all[self] = own.Sign(s.Network, s.key)
	} else if len(s.standings.later) == 0 {
		return nil
	}
	maps.DeleteFunc(all, func(key sig.PublicKey, _ change.Standing) bool {
		return key != self && !slices.Contains(s.Policy().Authorities, key)
	})
	if err := save(filepath.Join(s.Dir, standingFile), all); err != nil {
		return err
	}
	s.standings.saved = all
	clear(s.standings.later)
	return nil
}
