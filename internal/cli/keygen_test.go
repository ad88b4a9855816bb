package cli

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/service"
)

// Root works in some other user's folder. Only if that is the very folder named by --dir is it the service's.
func TestRootGivesAKeyOnlyToTheOwnerOfTheFolderThatItNames(t *testing.T) {
	const other = 65532
	t.Setenv(service.MemoDirVariable, t.TempDir())
	keygen := func(args ...string) func(string) error {
		return func(dir string) error { return execute(t.Context(), newKeygen(), append(args, "--dir", dir)...) }
	}
	for name, makeKey := range map[string]func(dir string) error{
		"peer":      keygen("--address", "mx.example.org:7400"),
		"authority": keygen("--role", "authority", "--address", "a.example.org:7500"),
		"source":    keygen("--role", "source"),
		"join":      func(dir string) error { _, err := keysOrNew(io.Discard, dir); return err },
	} {
		for below, want := range map[string]uint32{".": other, "new": 0, "new/deeper": 0} {
			theirs := t.TempDir()
			if err := os.Chown(theirs, other, other); err != nil {
				t.Skip("this takes root:", err)
			}
			dir := filepath.Join(theirs, below)
			authoritytest.Check(t, makeKey(dir))
			authoritytest.Check(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
				if err == nil && info.Sys().(*syscall.Stat_t).Uid != want {
					t.Errorf("%s: %s does not belong to user %d", name, path, want)
					return filepath.SkipAll
				}
				return err
			}))
		}
	}
}
