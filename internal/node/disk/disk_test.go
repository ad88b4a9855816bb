package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestALinkInPlaceOfANewFolderOpensNothingUp(t *testing.T) {
	private, link := filepath.Join(t.TempDir(), "private"), filepath.Join(t.TempDir(), "link")
	if err := errors.Join(os.Mkdir(private, 0o700), os.Symlink(private, link)); err != nil {
		t.Fatal(err)
	}
	for _, tc := range []struct {
		path   string
		public bool
	}{{link, false}, {private, true}} {
		makePublic(tc.path)
		if info, err := os.Stat(private); err != nil || (info.Mode().Perm() == 0o755) != tc.public {
			t.Errorf("through %s it should be public (%v), and is not so (%v)", tc.path, tc.public, err)
		}
	}
}
