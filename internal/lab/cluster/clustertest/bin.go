// Package clustertest builds the programs for tests that run real processes, and shows their logs.
package clustertest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// Bin returns a folder that holds tallyfold and tallylab, built from this
// checkout, for cluster.Options.Bin.
func Bin(t testing.TB) string {
	t.Helper()
	dir, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// buildOnce builds into the checkout's out/ folder, which the tests of all
// packages share: go build leaves a program alone if it is up to date.
var buildOnce = sync.OnceValues(func() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	dir := filepath.Join(root, "out", "testbin")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-o", dir+"/", "./cmd/tallyfold", "./cmd/tallylab")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building the programs: %w\n%s", err, output)
	}
	return dir, errors.Join(noticeSources(filepath.Join(root, "cmd")), noticeSources(filepath.Join(root, "internal")))
})

// noticeSources lists every folder under dir. go test reuses a result until
// something that the test itself looked at changes, and it cannot see what the
// go build above has read.
func noticeSources(dir string) error {
	return filepath.WalkDir(dir, func(_ string, _ fs.DirEntry, err error) error { return err })
}
