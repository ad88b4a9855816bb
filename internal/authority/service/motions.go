package service

// An operator's vote is a file. It ends when the service sees it carried, or when the operator withdraws it. A service that was away,
// or whose folder is a copy, may have missed either. It sets such a vote aside, until the operator gives it again.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

// asideSuffix ends the name of a vote that has been set aside.
const asideSuffix = ".aside"

// motion is a vote as it is stored.
type motion struct {
	change.Change
	// Version was the latest when it was given.
	Version uint64 `json:"version,omitempty"`
	// Given tells it from the same vote, given again after it has ended.
	Given time.Time `json:"given,omitzero"`
	// Copy is the folder's copyName, if that was already a copy when the vote was given.
	Copy string `json:"copy,omitempty"`
}

// copyName stays the same until the copy has woken.
func copyName(w witness) string { return "of " + w.Mark }

// MotionPath returns the file that has the authority in dir vote for a change. All values of one parameter
// have the same file, so that a vote for one takes the place of any for another.
func MotionPath(dir string, c change.Change) string {
	subject := change.Change{Kind: c.Kind, Key: c.Key, Size: c.Size}
	return filepath.Join(dir, motionsDir, fmt.Sprintf("%s-%.8x.json", c.Kind, sha256.Sum256(subject.Encode())))
}

// Vote has the authority in dir vote for a change, until a version makes it.
func Vote(dir string, c change.Change) error {
	_, chain, err := home.ReadChain(dir)
	if err != nil {
		return err
	}
	m := motion{Change: c, Version: chain.Latest().Version, Given: time.Now().UTC()}
	keys, err := home.ReadKeys(dir)
	if err != nil {
		return err
	}
	w, copied, err := readWitness(dir, keys[0].Public())
	if err != nil {
		return err
	}
	if _, old := askMemo(dir, w); copied || old {
		m.Copy = copyName(w)
	}
	_ = os.Remove(MotionPath(dir, c) + asideSuffix) // There is seldom one.
	var last motion
	if found, _ := load(MotionPath(dir, c), &last); found && last.Change == c {
		m.Given = last.Given
	} else {
		noteEnded(MotionPath(dir, c))
	}
	return save(MotionPath(dir, c), m)
}

// maxEndedBytes has room for the names of 60 votes.
const maxEndedBytes = 1 << 10

func (m motion) name() string {
	return fmt.Sprintf("%.8x ", sha256.Sum256(encode(motion{Change: m.Change, Given: m.Given})))
}

// noteEnded adds the vote in a file, if there is one, to a memo that no backup or snapshot turns back.
func noteEnded(path string) {
	var m motion
	if found, _ := load(path, &m); found { // A damaged one has no name.
		ended := m.name() + readMemo(filepath.Dir(path))
		writeMemo(filepath.Dir(path), ended[:min(len(ended), maxEndedBytes)])
	}
}

// Withdraw takes a vote back, whether or not it has been set aside.
func Withdraw(dir string, c change.Change) error {
	noteEnded(MotionPath(dir, c))
	err := os.Remove(MotionPath(dir, c))
	if errors.Is(err, fs.ErrNotExist) {
		err = os.Remove(MotionPath(dir, c) + asideSuffix)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("there is no vote to %v; it may have been carried", c)
	}
	return errors.Join(err, disk.SyncDir(filepath.Join(dir, motionsDir)))
}

// readMotions returns the votes that stand, or with asideSuffix those that were set aside.
func readMotions(dir, suffix string) (motions []motion, err error) {
	names, err := disk.Names(filepath.Join(dir, motionsDir), ".json"+suffix)
	for _, name := range names {
		var m motion
		found, failure := load(filepath.Join(dir, motionsDir, name), &m)
		if err = errors.Join(err, failure); found {
			motions = append(motions, m)
		}
	}
	return motions, err
}

func changesIn(dir, suffix string) (changes []change.Change) {
	motions, _ := readMotions(dir, suffix) // The log has any failure.
	for _, m := range motions {
		changes = append(changes, m.Change)
	}
	return changes
}

// watch is how far the service knows that the votes in its folder are still meant.
type watch struct {
	version uint64 // the last against which it has held them
	copied  bool   // they came with a copy of the folder
}

// setOldMotionsAside does so with each vote that may have ended while the service did not see it.
func (s *service) setOldMotionsAside() error {
	ended := readMemo(filepath.Join(s.Dir, motionsDir))
	motions, _ := readMotions(s.Dir, "") // The caller reads them again.
	for _, m := range motions {
		if !s.mayHaveEnded(m) && !s.endedAfterTheDisk(m) && !strings.Contains(ended, m.name()) {
			continue
		}
		path := MotionPath(s.Dir, m.Change)
		if err := errors.Join(os.Rename(path, path+asideSuffix), disk.SyncDir(filepath.Dir(path))); err != nil {
			return err
		}
		s.log.Warn("a vote is set aside, since it may have been carried or withdrawn; give it again if you still mean it", "vote", m.Change.String())
	}
	s.watched = watch{version: s.base.Roster.Version, copied: s.watched.copied && !s.awake}
	return nil
}

func (s *service) mayHaveEnded(m motion) bool {
	copied := s.watched.copied && m.Copy != copyName(s.witness)
	if m.Stands() {
		return copied && s.awake && !s.base.Has(m.Change) // Until it wakes, its latest version may be the backup's.
	}
	if copied {
		return true
	}
	if s.base.Roster.Version <= s.watched.version+1 || s.base.CheckMotion(m.Change) != nil {
		return false // The latest version shows what has become of it.
	}
	for version := max(m.Version, s.watched.version) + 1; version < s.base.Roster.Version; version++ {
		if missed := s.Roster(version); missed == nil || change.NewBase(s.Genesis, s.Network, missed).CheckMotion(m.Change) != nil {
			return true
		}
	}
	return false
}

// motions returns the operator's votes. One ends once it is carried or cannot be. A vote for a size stands, even while
// the roster does not suit it. A vote to expel a peer follows it to its next key, and stands while it may return.
func (s *service) motions() (standing []change.Change, failure error) {
	if err := s.setOldMotionsAside(); err != nil {
		return nil, err
	}
	if s.unsure() && len(s.Policy().Authorities) > 1 {
		return nil, nil // The others may yet show that some have ended.
	}
	motions, failure := readMotions(s.Dir, "")
	if failure == nil {
		failure = s.keepStandings(motions)
	}
	for _, m := range motions {
		c := m.Change
		if c.Kind == change.Expel && !s.history.whole() {
			if s.base.CheckMotion(c) == nil {
				standing = append(standing, c)
			}
			continue
		}
		if next := s.followPeer(c); next != c {
			m.Change = next
			err := save(MotionPath(s.Dir, next), m)
			if err == nil {
				err = os.Remove(MotionPath(s.Dir, c))
			}
			c, failure = next, errors.Join(failure, err)
		}
		if c.Stands() || c.Kind == change.Expel && s.registry.Dropped(c.Key) || s.base.CheckMotion(c) == nil {
			standing = append(standing, c)
		} else {
			failure = errors.Join(failure, os.Remove(MotionPath(s.Dir, c)))
		}
	}
	return standing, failure
}

// inheritSizes has an authority that has just been added vote for the sizes in force. They would lapse if it raised the quorum.
func (s *service) inheritSizes() (err error) {
	for _, c := range s.base.StandingVotes() {
		if path := MotionPath(s.Dir, c); !exists(path) {
			s.log.Info("votes for a size that is in force, until that is withdrawn", "vote", c.String())
			err = errors.Join(err, save(path, motion{Change: c, Version: s.base.Roster.Version}))
		}
	}
	return err
}

// followPeer returns a vote to expel under the key that the peer has now, and any other vote as it is.
func (s *service) followPeer(c change.Change) change.Change {
	if c.Kind != change.Expel {
		return c
	}
	c.Key = s.registry.Successor(c.Key)
	if _, enrolled := s.base.Find(c.Key); enrolled || s.registry.Dropped(c.Key) {
		return c
	}
	for _, r := range s.Chain().Versions() { // A change of keys that was signed offline has no record.
		if id, was := r.Find(c.Key); was {
			if key, stays := s.base.Roster.Key(id); stays {
				c.Key = key
				break
			}
		}
	}
	return c
}
