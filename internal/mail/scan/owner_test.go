package scan

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAStateFolderThatRootMakesIsTheOwners(t *testing.T) {
	const nobody = 65534
	home := t.TempDir()
	if err := os.Chown(home, nobody, nobody); err != nil {
		t.Skipf("this takes root: %v", err)
	}
	s := &Scanner{config: Config{StateDir: filepath.Join(home, "milter")}}
	if err := s.note(networksFile, []string{"192.0.2.0/24"}); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{s.config.StateDir, filepath.Join(s.config.StateDir, networksFile)} {
		if info, err := os.Stat(path); err != nil || info.Sys().(*syscall.Stat_t).Uid != nobody {
			t.Errorf("%s is not the owner's (%v)", path, err)
		}
	}
}
