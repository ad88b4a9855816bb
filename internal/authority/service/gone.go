package service

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/node/disk"
)

// ConfirmGone gives the running authority in dir its operator's word that the members who are silent,
// or were dropped, have gone for good and are not just cut off.
func ConfirmGone(dir string) error { return disk.Write(filepath.Join(dir, goneFile), nil, disk.Public) }

// takeGone acts on ConfirmGone.
func (s *service) takeGone() error {
	if err := os.Remove(filepath.Join(s.Dir, goneFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s.attendance.GiveUp()
	return save(filepath.Join(s.Dir, attendanceFile), s.attendance)
}
