package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Identity returns what tells a file from any copy of it. A new name or owner does not change that, if the file system knows when a file was made.
func Identity(path string) (string, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_CTIME|unix.STATX_BTIME, &stat)
	made := stat.Btime
	if stat.Mask&unix.STATX_BTIME == 0 {
		made = stat.Ctime
	}
	return fmt.Sprint(stat.Ino, made.Sec, made.Nsec), err
}
