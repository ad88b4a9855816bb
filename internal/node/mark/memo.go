package mark

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/node/disk"
)

// A memo is the random name of an empty file in the machine's memory, which no snapshot of a disk has, and which a reboot loses.
// The file's time is that of the latest mark which names it.
type memo string

func (m memo) path() string {
	return filepath.Join(disk.MemoDir(), "tallyfold-node-"+filepath.Base(string(m)))
}

// read believes only this user, and the owner of dir: anyone can write where memos are kept.
func (m memo) read(dir string) (last time.Time, ok bool) {
	var file, folder unix.Stat_t
	if unix.Lstat(m.path(), &file) != nil || unix.Stat(dir, &folder) != nil || file.Uid != folder.Uid && int(file.Uid) != os.Geteuid() {
		return time.Time{}, false
	}
	return time.Unix(file.Mtim.Unix()), true
}

// orNew returns the memo if it is still there, and else makes one. If that fails, each start is as after a reboot.
func (m memo) orNew(dir string) memo {
	if _, ok := m.read(dir); ok {
		return m
	}
	m = memo(rand.Text())
	var folder unix.Stat_t
	if os.WriteFile(m.path(), nil, disk.Secret) == nil && unix.Stat(dir, &folder) == nil {
		_ = os.Lchown(m.path(), int(folder.Uid), -1) // Only root may, and need.
	}
	return m
}

func (m memo) write(last time.Time) {
	if os.Chtimes(m.path(), last, last) != nil {
		_ = os.Remove(m.path()) // It would vouch for an older mark. It may be gone already.
	}
}
