package home_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

// That is `sudo tallyfold rekey`, on the folder of the packaged service.
func TestAKeyThatRootAddsBelongsToTheNode(t *testing.T) {
	const node = 65532
	dir, key := t.TempDir(), sig.FromSeed([32]byte{1})
	path := home.KeyPath(dir, key.Public())
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(filepath.Dir(path), node, node); err != nil {
		t.Skip("this takes root:", err)
	}
	if err := home.WriteKey(dir, key); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Sys().(*syscall.Stat_t).Uid != node {
		t.Errorf("the node cannot read its new key (%v)", err)
	}
}

// That is `sudo tallyfold join`, on the folder of a packaged follower.
func TestAFirstKeyThatRootAddsBelongsToTheNode(t *testing.T) {
	const node = 65532
	dir, key := t.TempDir(), sig.FromSeed([32]byte{1})
	if err := os.Chown(dir, node, node); err != nil {
		t.Skip("this takes root:", err)
	}
	if err := home.WriteFirstKey(dir, key); err != nil {
		t.Fatal(err)
	}
	keyPath := home.KeyPath(dir, key.Public())
	for _, path := range []string{keyPath, filepath.Dir(keyPath), filepath.Join(dir, "unused")} {
		if info, err := os.Stat(path); err != nil || info.Sys().(*syscall.Stat_t).Uid != node {
			t.Errorf("%s is not the node's (%v)", path, err)
		}
	}
}

// That is `sudo tallyfold install`, on a packaged node that has lost its rosters.
func TestFoldersThatRootAddsBelongToTheNode(t *testing.T) {
	const node = 65532
	dir := t.TempDir()
	if err := os.Chown(dir, node, node); err != nil {
		t.Skip("this takes root:", err)
	}
	path := home.RosterPath(dir, 1)
	if err := disk.Write(path, nil, disk.Public); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{path, filepath.Dir(path)} {
		if info, err := os.Stat(path); err != nil || info.Sys().(*syscall.Stat_t).Uid != node {
			t.Errorf("%s is not the node's (%v)", path, err)
		}
	}
}
