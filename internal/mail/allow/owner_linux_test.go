package allow

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

// To add to such a file the node would have to replace it, under whoever has it open.
func TestAListThatTheNodeMayNotWriteLosesNoLineAndIsShownToNobody(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, FileName)
	tee, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err := errors.Join(err, os.Chmod(path, 0o444), os.Chmod(dir, 0o777), os.Chmod(filepath.Dir(dir), 0o755)); err != nil {
		t.Fatal(err)
	}
	defer tee.Close()
	fmt.Fprintln(tee, "signer old.example")
	f, err := Open(path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	added := make(chan error)
	go func() {
		runtime.LockOSThread()      // It ends with the goroutine.
		_ = syscall.Setfsuid(65534) // Root may write any file. For another user this does nothing.
		added <- f.Add("signer added.example")
	}()
	if err := <-added; err == nil || !strings.Contains(err.Error(), "chown") {
		t.Errorf("the operator is told: %v", err)
	}
	fmt.Fprintln(tee, "signer late.example")
	text, _ := os.ReadFile(path)
	if info, err := os.Stat(path); err != nil || string(text) != "signer old.example\nsigner late.example\n" || info.Mode().Perm() != 0o444 {
		t.Errorf("the list is %q (%v, %v)", text, info.Mode(), err)
	}
}
