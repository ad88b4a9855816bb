package service

import (
	"log"
	"os"
	"path/filepath"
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
