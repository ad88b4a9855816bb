package disk

import "syscall"

// FreeBytes returns how much an ordinary user may yet write on a folder's file system.
func FreeBytes(dir string) (uint64, error) {
	var s syscall.Statfs_t
	err := syscall.Statfs(dir, &s)
	return s.Bavail * uint64(s.Bsize), err
}
