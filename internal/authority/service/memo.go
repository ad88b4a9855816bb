package service

// A snapshot of a whole disk puts back the witness too. So the votes also have a random mark, and a memo of the latest
// is kept in the machine's memory, which outlasts the process and is in no such snapshot. A reboot loses it.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/node/disk"
)

// MemoDirVariable names another folder for the memo.
const MemoDirVariable = disk.MemoDirVariable

// memoUser is whose the memo is. Root keeps that of the folder's owner, who may be the next to run there.
func memoUser(dir string) int {
	if user := os.Geteuid(); user != 0 {
		return user
	}
	return int(ownerOf(dir))
}

// memoPath names the user, since nobody can replace what a former owner has left in /dev/shm.
func memoPath(dir string) string {
	return filepath.Join(disk.MemoDir(), memoName(dir, fmt.Sprint(memoUser(dir))))
}

func memoName(dir, user string) string {
	dir, _ = filepath.Abs(dir) // At worst the memo is not found.
	return fmt.Sprintf("tallyfold-authority-%s-%.16x", user, sha256.Sum256([]byte(dir)))
}

// otherMemos returns the folder's other users' memos.
func otherMemos(dir string) (paths []string) {
	names, _ := fs.Glob(os.DirFS(disk.MemoDir()), memoName(dir, "*")) // The pattern is well formed.
	for _, name := range names {
		if path := filepath.Join(disk.MemoDir(), name); path != memoPath(dir) {
			paths = append(paths, path)
		}
	}
	return paths
}

// memoOvertaken says that somebody else has run in the folder since the memo was written. A stranger who feigns that makes a start like a reboot.
func memoOvertaken(dir string) bool {
	own, _ := changedAt(memoPath(dir)) // If it has gone, any other is later.
	return slices.ContainsFunc(otherMemos(dir), func(path string) bool {
		other, err := changedAt(path)
		return err == nil && other >= own
	})
}

// readMemo returns "" if there is none. Anyone can write in that folder, so only its user's counts, or this one's.
func readMemo(dir string) (mark string) {
	var stat unix.Stat_t
	if unix.Lstat(memoPath(dir), &stat) != nil || int(stat.Uid) != memoUser(dir) && int(stat.Uid) != os.Geteuid() {
		return ""
	}
	data, _ := disk.Read(memoPath(dir), maxSmallFile)
	return string(data)
}

// writeMemo must come before anyone sees the votes with that mark. If it fails, every start is as after a reboot.
// It makes no folder, which could be on the disk, and has nothing to sync.
func writeMemo(dir, mark string) {
	for _, path := range otherMemos(dir) {
		_ = os.Remove(path) // It would vouch for a snapshot. One that is another user's is overtaken.
	}
	f, err := os.CreateTemp(disk.MemoDir(), ".partial-*")
	if err == nil {
		defer os.Remove(f.Name())
		_ = f.Chown(memoUser(dir), -1) // A root that may not still has its memo.
		_, err = f.WriteString(mark)
		err = errors.Join(err, f.Close())
	}
	if err != nil || os.Rename(f.Name(), memoPath(dir)) != nil {
		dropMemo(dir)
	}
}

func dropMemo(dir string) { _ = os.Remove(memoPath(dir)) } // There may be none.

// consultMemo finds whether the votes are the latest that this authority has shown, or are not, if the memo can tell.
func (s *service) consultMemo() {
	if latest, old := s.askMemo(); (latest || old) && !s.copied {
		s.latest, s.copied = latest, old
	}
}

func (s *service) askMemo() (latest, old bool) { return askMemo(s.Dir, s.witness) }

func askMemo(dir string, w witness) (latest, old bool) {
	memo := readMemo(dir)
	if memo == "" || memoOvertaken(dir) {
		return false, false
	}
	latest = memo == w.Mark || memo == w.Before // It may have been killed between the two writes.
	return latest, !latest
}

// keepMemo waits until any doubt is over, so that a restart does not end it.
func (s *service) keepMemo() {
	if (s.latest || s.awake) && s.memo != s.witness.Mark {
		s.memo = s.witness.Mark
		writeMemo(s.Dir, s.memo)
	}
}
