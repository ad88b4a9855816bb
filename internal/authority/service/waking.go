package service

// An authority cannot always tell whether its disk is the one that it left, or an older copy. When it cannot, it
// hears what the others have before it votes.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/node/disk"
)

// Resume gives the running authority in dir its operator's word that its folder is no old copy, and
// that any record which it lacks is lost. It then votes without waiting for either.
func Resume(dir string) error { return disk.Write(filepath.Join(dir, resumeFile), nil, disk.Public) }

// takeWord acts on Resume.
func (s *service) takeWord() error {
	err := os.Remove(filepath.Join(s.Dir, resumeFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if s.awake = s.awake || err == nil; err != nil || s.history.whole() {
		return err
	}
	return disk.Write(lostPath(s.Dir, s.history.missing), fmt.Append(nil, s.base.Roster.Version), disk.Public)
}

// restored says that the authority may have done more than its folder shows. So may one with no votes at all, since `keygen` gives a new folder some.
func (s *service) restored() bool {
	if s.awake {
		return false
	}
	_, old := s.askMemo()
	return s.copied || old
}

// unsure says that nothing has yet shown the authority's folder to be the latest.
func (s *service) unsure() bool {
	if s.awake {
		return false
	}
	latest, _ := s.askMemo()
	return !latest
}

// wake reports whether the authority may vote.
//
// If it cannot show that its votes are the latest, it waits, for as long as it takes, until any quorum that it may have
// voted with has an honest member that it has heard, and that is not restored too. It gives any others an epoch.
//
// If it is alone, or those are as unsure as itself, half of the members must also have said that they have no later version.
// One that has brings it. A lone authority gives the rest an epoch; if it knows its folder for a copy, it must have its operator's word.
func (s *service) wake(now time.Time) bool {
	if s.clockDoubt != nil {
		return false
	}
	if s.awake {
		return true
	}
	s.consultMemo()
	c, authorities := s.session, len(s.Policy().Authorities)
	if s.latest && authorities > 1 {
		s.awake = true
		return true
	}
	unheard, unsure := 0, 0
	for _, doubts := range c.heard {
		if doubts {
			unsure++
		}
	}
	for _, other := range s.Directory.Contacts() {
		if _, heard := c.heard[other.Key]; other.Key != s.key.Public() && !heard {
			unheard++
		}
	}
	missing := unheard
	if s.copied { // It may have lost contacts too.
		missing = authorities - 1 - len(c.heard)
	}
	spared := max(0, agree.Quorum(authorities)-agree.Tolerated(authorities)-2)
	if len(c.heard)+1 < agree.Quorum(authorities) || missing > spared || s.copied && authorities == 1 {
		return false
	}
	vouched := s.latest || authorities > 1 && missing+unsure <= spared
	if !vouched && s.base != nil && 2*len(c.level) < s.base.Roster.Len() {
		return false
	}
	if c.quorumAt.IsZero() {
		c.quorumAt = now
	}
	s.awake = now.Sub(c.quorumAt) >= s.Genesis.Epoch || unheard == 0 && (authorities > 1 || s.base == nil)
	if s.awake {
		c.Recover(now)
	}
	return s.awake
}
