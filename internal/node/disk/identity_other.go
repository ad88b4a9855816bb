//go:build !linux

package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Identity returns what tells a file from any copy of it, until it is changed.
func Identity(path string) (string, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return fmt.Sprint(stat.Ino, stat.Ctim.Sec, stat.Ctim.Nsec), err
}
