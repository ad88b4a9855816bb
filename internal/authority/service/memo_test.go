package service

import (
	"crypto/sha256"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tallyfold.org/tallyfold/internal/node/disk"
)

// TestMain keeps the memos out of /dev/shm, which the machine may not have.
func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "memos")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	os.Setenv(MemoDirVariable, dir)
	m.Run()
}

// A folder that it made could be on the disk, and so in a snapshot.
func TestNoFolderIsMadeForTheMemo(t *testing.T) {
	dir := t.TempDir()
	t.Setenv(MemoDirVariable, filepath.Join(dir, "shm"))
	if writeMemo(dir, "mark"); readMemo(dir) != "" {
		t.Error("it kept a memo where the system has no folder in memory")
	}
}

// Root makes the first run, before the folder is the service's, and later runs it once by hand. Nobody can replace another's file in /dev/shm.
func TestARunByRootLeavesTheServiceItsMemo(t *testing.T) {
	const user = 65532
	dir := t.TempDir()
	t.Chdir(t.TempDir()) // That user may not pass through the folders above.
	t.Setenv(MemoDirVariable, ".")
	check(t, os.Chmod(".", 0o777|os.ModeSticky))
	writeMemo(dir, "root's first")
	if err := os.Chown(dir, user, user); err != nil {
		t.Skip("this takes root:", err)
	}
	asService := func(do func()) {
		if err := syscall.Seteuid(user); err != nil {
			t.Skip("this takes root:", err)
		}
		defer func() { check(t, syscall.Seteuid(0)) }()
		do()
	}
	finds := func(want string) {
		t.Helper()
		if got := readMemo(dir); got != want {
			t.Errorf("user %d finds the memo %q, and the latest is %q", os.Geteuid(), got, want)
		}
	}
	asService(func() {
		writeMemo(dir, "the service's")
		finds("the service's")
	})
	finds("the service's")
	writeMemo(dir, "root's second")
	asService(func() { finds("root's second") })
}

// The folder is rolled back to before a run by another user, who could not remove this memo.
func TestAMemoUnderAnotherNameVouchesForNoSnapshot(t *testing.T) {
	m := newMeeting(t, 3)
	s := m.open(0)
	named := func(user string) string {
		return filepath.Join(disk.MemoDir(), fmt.Sprintf("tallyfold-authority-%s%.16x", user, sha256.Sum256([]byte(s.Dir))))
	}
	check(t, os.WriteFile(named("4141-"), []byte(s.witness.Mark), 0o600))
	check(t, Resume(s.Dir))
	if m.poll(s); exists(named("4141-")) {
		t.Error("an earlier user would still find its memo")
	}
	if latest, _ := s.askMemo(); !latest {
		t.Error("its own memo does not count")
	}
	check(t, os.WriteFile(named("4242-"), []byte("later"), 0o600))
	for _, s.witness.Mark = range []string{s.witness.Mark, "later"} { // The second is no rollback.
		if latest, old := s.askMemo(); latest || old {
			t.Errorf("another user has run since, and it finds its votes the latest (%v), or old (%v)", latest, old)
		}
	}
}

// A memo may be one save behind. If the next save too came first, a second kill would leave it two behind.
func TestTheMemoCatchesUpBeforeTheNextSave(t *testing.T) {
	m := newMeeting(t, 3)
	s := m.open(0)
	m.poll(s)
	_, err := saveVouched(s.Dir, savedVotes{Version: 2}, s.witness)
	check(t, err)
	s, votes := m.open(0), filepath.Join(s.Dir, votesFile)
	check(t, os.Remove(votes))
	check(t, os.Mkdir(votes, 0o700)) // So it gets no further than the save.
	if s.step(m.now) == nil {
		t.Fatal("the test's setting failed: it could save its votes")
	}
	if readMemo(s.Dir) != s.witness.Mark {
		t.Error("it began a save with its memo still behind")
	}
}

// It has heard the others after a reboot, and stops before it has saved what they said.
func TestNoMemoVouchesForTheVotesFromBeforeAnAuthorityWoke(t *testing.T) {
	m := newMeeting(t, 3)
	s := m.open(0)
	m.poll(s)
	dropMemo(s.Dir)
	s, votes := m.open(0), filepath.Join(s.Dir, votesFile)
	s.awake = true
	check(t, os.Remove(votes))
	check(t, os.Mkdir(votes, 0o700))
	if s.step(m.now) == nil || s.latest {
		t.Fatal("the test's setting failed: it could save its votes, or knew them for the latest")
	}
	if readMemo(s.Dir) != "" {
		t.Error("after a restart it would vote at once, without what it has heard")
	}
}
