package disk

// What root makes in a user's folder must be that user's, or a service could not use it after a command with sudo.
// It is so from its first moment: neither a kill, nor whoever makes something inside it meanwhile, finds it root's.

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

func mkdirForOwner(path string, mode fs.FileMode) error {
	return forOwner("mkdir", path, func(folder *os.Root, name string) error { return folder.Mkdir(name, mode) })
}

func createForOwner(path string, flag int) (f *os.File, err error) {
	err = forOwner("open", path, func(folder *os.Root, name string) (err error) {
		f, err = folder.OpenFile(name, flag|os.O_CREATE, Secret)
		return err
	})
	return f, err
}

// forOwner has create make path. The folder is opened first, since its owner may not be let through those above it.
func forOwner(op, path string, create func(folder *os.Root, name string) error) error {
	path = filepath.Clean(path)
	folder, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return blame(op, path, err)
	}
	defer folder.Close()
	info, err := folder.Stat(".")
	if err != nil {
		return blame(op, path, err)
	}
	if owner := info.Sys().(*syscall.Stat_t); os.Geteuid() == 0 && owner.Uid != 0 {
		defer actAs(int(owner.Uid), int(owner.Gid), path)()
	}
	return blame(op, path, create(folder, filepath.Base(path)))
}
