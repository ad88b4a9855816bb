package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
)

func TestWhatRootMakesSideBySideIsAllTheFoldersOwners(t *testing.T) {
	const nobody = 65534
	home := filepath.Join(t.TempDir(), "closed", "home") // Its owner cannot reach it by this path.
	if err := errors.Join(os.MkdirAll(home, 0o700), os.Chown(home, nobody, nobody)); err != nil {
		t.Skipf("this takes root: %v", err)
	}
	for round := range 100 {
		var makers sync.WaitGroup
		for maker := range 8 {
			makers.Go(func() {
				dir := filepath.Join(home, fmt.Sprint(round), "shared", fmt.Sprint(maker))
				if err := errors.Join(Write(filepath.Join(dir, "whole"), nil, Secret), AddDir(filepath.Join(dir, "added"))); err != nil {
					t.Error(err)
				}
				f, err := OpenOrMake(filepath.Join(dir, "in place"), os.O_RDWR)
				if err := errors.Join(err, f.Close()); err != nil {
					t.Error(err)
				}
			})
		}
		makers.Wait()
	}
	err := filepath.Walk(home, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		if owner := info.Sys().(*syscall.Stat_t); owner.Uid != nobody || owner.Gid != nobody {
			return fmt.Errorf("%s belongs to %d:%d", path, owner.Uid, owner.Gid)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
