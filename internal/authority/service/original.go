package service

// A backup can put back a file's bytes, but not the time at which it last changed, which only the system sets. So the
// votes name an empty folder, and that time. If it is not there as they say, they have come from somewhere else.
// It is a folder because a backup by hard links would have the very file, and no folder can be linked.

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
)

// witness names one of two folders. They take turns, so that a crash leaves the one that the votes on the disk name.
type witness struct {
	Second  bool  `json:"second,omitempty"`
	Changed int64 `json:"changed"` // in nanoseconds since 1970
	// Born and Owner tell one that has only changed hands, which changes it too.
	Born       int64  `json:"born,omitempty"`
	FolderBorn int64  `json:"folder_born,omitempty"` // of the authority's
	Owner      uint32 `json:"owner,omitempty"`
	// Mark is for the memo, and Before is that of the votes which these replaced.
	Mark   string `json:"mark"`
	Before string `json:"before,omitempty"`
	// NewKey is the key that was made with a new folder. Any other may have voted elsewhere.
	NewKey sig.PublicKey `json:"new_key,omitzero"`
}

func (w witness) path(dir string) string {
	if w.Second {
		return filepath.Join(dir, witnessFile+".2")
	}
	return filepath.Join(dir, witnessFile+".1")
}

func changedAt(path string) (int64, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return stat.Ctim.Nano(), nil
}

func ownerOf(path string) uint32 {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat) // changedAt reports it.
	return stat.Uid
}

// onlyTouched says that the very witness is there, and that chown or chmod explains its new time:
// it has another owner, or it cannot have been moved away and back.
func (w witness) onlyTouched(dir string) bool {
	theVeryOne := w.Born != 0 && bornAt(w.path(dir)) == w.Born && bornAt(dir) == w.FolderBorn
	return theVeryOne && (ownerOf(w.path(dir)) != w.Owner || undisturbed(dir))
}

// undisturbed says that nothing has entered or left a folder since the service last called noteFolder.
func undisturbed(dir string) bool {
	folder, err := os.Stat(dir)
	votes, missing := os.Stat(filepath.Join(dir, votesFile))
	return err == nil && missing == nil && folder.ModTime().Equal(votes.ModTime())
}

// noteFolder gives the votes the folder's time of modification, which chown and chmod leave alone. To write it
// in a file would change it. If that fails, the next start only has one excuse less.
func (s *service) noteFolder() {
	if folder, err := os.Stat(s.Dir); err == nil && !s.copied && !undisturbed(s.Dir) {
		_ = os.Chtimes(filepath.Join(s.Dir, votesFile), time.Time{}, folder.ModTime())
	}
}

// readWitness returns that of the votes in dir, and whether they are a copy, or are missing, or are not those of this key.
func readWitness(dir string, key sig.PublicKey) (w witness, copied bool, err error) {
	var saved savedVotes
	if _, err := load(filepath.Join(dir, votesFile), &saved); err != nil {
		return w, true, err
	}
	if made := saved.Witness.NewKey; made != (sig.PublicKey{}) && made != key {
		return saved.Witness, true, nil
	}
	changed, err := changedAt(saved.Witness.path(dir))
	return saved.Witness, err != nil || changed != saved.Witness.Changed && !saved.Witness.onlyTouched(dir), nil
}

// saveVouched saves votes with a new witness, which it returns.
func saveVouched(dir string, votes savedVotes, last witness) (_ witness, err error) {
	votes.Witness = witness{Second: !last.Second, Mark: rand.Text(), Before: last.Mark, NewKey: votes.Witness.NewKey}
	path := votes.Witness.path(dir)
	if err := errors.Join(disk.MakeDir(dir), renew(path)); err != nil {
		return last, err
	}
	if votes.Witness.Changed, err = changedAt(path); err != nil {
		return last, err
	}
	votes.Witness.Born, votes.Witness.FolderBorn, votes.Witness.Owner = bornAt(path), bornAt(dir), ownerOf(path)
	if err := save(filepath.Join(dir, votesFile), votes); err != nil {
		return last, err
	}
	return votes.Witness, os.RemoveAll(last.path(dir))
}

// renew puts a new, empty folder at path. The sync of the votes' folder serves for it too, since four saves must fit in a round.
// At worst a power cut in mid-save keeps the votes and loses this, and they are taken for a copy.
func renew(path string) error {
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return disk.AddDir(path)
}
