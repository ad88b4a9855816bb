package remember

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tallyfold.org/tallyfold/internal/node/disk"
)

func TestWhatOthersHaveLeftInTheFoldersIsLeftAlone(t *testing.T) {
	for _, name := range []string{"notes.txt", ".rsync-partial/file", archiveFolder + "/.rsync-partial/file"} {
		a := newAbsence(t)
		stray := filepath.Join(a.dir, name)
		if err := disk.Write(stray, nil, disk.Secret); err != nil {
			t.Fatal(err)
		}
		s := open(t, a.dir, DefaultBudgetBytes)
		a.addSingly(s, 3)
		err := s.archive.flush()
		if _, gone := os.Stat(stray); errors.Join(err, gone) != nil {
			t.Errorf("with %s: %v", name, errors.Join(err, gone))
		}
	}
}
