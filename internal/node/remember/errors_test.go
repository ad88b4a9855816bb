package remember

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// Past listings may take days to fetch again. A file that is sound must outlast a moment in which it cannot be read.
func TestASoundFileSurvivesAPassingErrorAtTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s := open(t, dir, smallBudget)
		for from := 0; from < 2700; from += 900 {
			add(t, s, from, from+900, noon)
		}
		s.Close()

		// For a moment the process has just one descriptor to spare.
		var usual syscall.Rlimit
		spare, err := syscall.Dup(1)
		if err != nil || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual) != nil {
			t.Fatal(err)
		}
		syscall.Close(spare)
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: uint64(spare + 1), Max: usual.Max})
		s = New(dir, smallBudget)
		t.Log(s.Load())
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
		s.Close()

		if got := recalled(open(t, dir, smallBudget), 0, 2700); got != 2700 {
			t.Errorf("at the next start, %d of 2700 listings are left", got)
		}
	})
}

func TestASoundFileSurvivesAPassingErrorInAFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s := open(t, dir, smallBudget)
		add(t, s, 0, 900, noon)

		// One read fails, as with EIO from a disk that is being reset. The file's bytes are untouched.
		paths, _ := filepath.Glob(filepath.Join(dir, "*"))
		unreadable, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		s.generations[0].file.Close()
		s.generations[0].file = unreadable
		s.Note(item(900), noon)
		t.Log(s.Flush())

		if got := recalled(open(t, dir, smallBudget), 0, 900); got != 900 {
			t.Errorf("at the next start, %d of 900 listings are left", got)
		}
	})
}

func TestAFileThatCouldNotBeReadIsNeitherOverwrittenNorGivenUp(t *testing.T) {
	now := time.Now() // Files are dated by the real clock.
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		add(t, open(t, dir, smallBudget), 0, 100, noon)
		paths, _ := filepath.Glob(filepath.Join(dir, "*"))
		aside := filepath.Join(t.TempDir(), "aside")
		if err := errors.Join(os.Rename(paths[0], aside), os.Symlink(paths[0], paths[0])); err != nil {
			t.Fatal(err)
		}
		s := New(dir, smallBudget)
		defer s.Close()
		t.Log(s.Load())
		add(t, s, 100, 200, noon)
		if _, _, whole := s.Search(item(0), now); whole || recalled(s, 0, 200) != 100 {
			t.Errorf("with a file unread it recalls %d, and says that it has read all: %v", recalled(s, 0, 200), whole)
		}
		if _, _, whole := s.Search(item(0), now.Add(MaxAge+time.Hour)); !whole {
			t.Error("the file is too old to matter, and still leaves lookups in doubt")
		}
		if err := errors.Join(os.Rename(aside, paths[0]), s.Flush()); err != nil || recalled(s, 0, 200) != 200 {
			t.Errorf("once it can be read, %d are recalled: %v", recalled(s, 0, 200), err)
		}
	})
}
