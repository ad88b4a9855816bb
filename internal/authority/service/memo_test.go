package service

import (
	"log"
	"os"
	"path/filepath"
	"syscall"
	"testing"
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
