package mark

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/node/disk"
)

// A memo is the random name of a file in the machine's memory, which no snapshot of a disk has, and which a reboot loses.
// It has a copy of the latest mark. Each user who has run the node has one of that name, which the next can read.
type memo string

// open believes only a file that the user owns: anyone can write where memos are kept.
func (m memo) open(user uint32, flag int) (*os.File, error) {
	path := filepath.Join(disk.MemoDir(), fmt.Sprintf("tallyfold-node-%s-%d", filepath.Base(string(m)), user))
	f, err := os.OpenFile(path, flag|unix.O_NOFOLLOW|unix.O_NONBLOCK, disk.Public)
	if err != nil {
		return nil, err
	}
	if info, err := f.Stat(); err != nil || !isOnlyOf(info.Sys().(*syscall.Stat_t), user) {
		return nil, errors.Join(os.ErrPermission, err, f.Close())
	}
	return f, nil
}

// isOnlyOf says whether a file has one name, and is a user's. In a service's sandbox, those of all other users but root seem nobody's.
func isOnlyOf(file *syscall.Stat_t, user uint32) bool {
	const nobody = 65534
	return file.Nlink == 1 && (file.Uid == user || file.Uid == nobody && user != 0 && int(user) != os.Geteuid())
}

// recall returns the latest mark in the memos of a mark's writer, this user, root, and the owner of dir.
func (c contents) recall(dir string) (last contents, found bool) {
	var folder unix.Stat_t
	_ = unix.Stat(dir, &folder) // Its owner is then taken for root.
	for _, user := range []uint32{c.User, uint32(os.Geteuid()), 0, folder.Uid} {
		f, err := c.Memo.open(user, os.O_RDONLY)
		if err != nil {
			continue
		}
		text := make([]byte, fileBytes)
		_, _ = f.ReadAt(text, 0) // A part is no mark.
		f.Close()
		if noted, ok := parse(text); ok && noted.ChangedBy.After(last.ChangedBy) {
			last, found = noted, true
		}
	}
	return last, found
}

// keep opens this user's for writing. If that fails it returns nil, and each start is as after a reboot.
func (m memo) keep() *os.File {
	f, err := m.open(uint32(os.Geteuid()), os.O_WRONLY|os.O_CREATE)
	if err == nil {
		_ = f.Chmod(disk.Public) // Only another user needs that.
	}
	return f
}
