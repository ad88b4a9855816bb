package service

// An authority cannot always tell whether its disk is the one that it left, or an older copy. So after a start it
// hears what the others have before it votes.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/remote"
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
	return disk.Write(lostPath(s.Dir, s.history.missing), nil, disk.Public)
}

// wake reports whether the authority may vote.
//
// Where one may lie, it cannot wait for all: it gives the rest an epoch, and if its disk was old it then counts as that
// one. With two or three authorities two quorums may share only itself, so it waits for as long as it takes.
// A lone authority has nobody to ask, and gives the peers an epoch to bring it any versions that it has lost.
//
// One that knows its folder for a copy also waits, for as long as it takes, until any quorum that it may have voted
// with has an honest member that it has heard. A lone one must then have its operator's word.
func (s *service) wake(now time.Time) bool {
	if s.awake {
		return true
	}
	c, authorities := s.session, len(s.Policy().Authorities)
	if len(c.heard)+1 < agree.Quorum(authorities) {
		return false
	}
	if s.copied && (authorities == 1 || authorities-1-len(c.heard) > max(0, agree.Quorum(authorities)-agree.Tolerated(authorities)-2)) {
		return false
	}
	if c.quorumAt.IsZero() {
		c.quorumAt = now
	}
	waited := now.Sub(c.quorumAt) >= s.Genesis.Epoch
	if authorities == 1 {
		s.awake = waited || s.base == nil
	} else {
		unheard := func(other remote.Contact) bool { return other.Key != s.key.Public() && !c.heard[other.Key] }
		s.awake = waited && agree.Tolerated(authorities) > 0 || !slices.ContainsFunc(s.Directory.Contacts(), unheard)
	}
	if s.awake {
		c.Recover(now)
	}
	return s.awake
}
