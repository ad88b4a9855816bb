package allow

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A file that only root may read, and a chmod after it, do the same. Root cannot test that.
func TestAnEditIsReadOnceItCanBe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), FileName)
		f, err := Open(path, slog.New(slog.DiscardHandler))
		var limit syscall.Rlimit
		if err := errors.Join(err, os.WriteFile(path, []byte("signer bank.example\n"), 0o644), syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)); err != nil {
			t.Fatal(err)
		}
		go f.Follow(t.Context())
		// For a moment the node can open no file.
		failed := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max})
		time.Sleep(checkEvery)
		if err := errors.Join(failed, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Hour)
		if got := f.List().Len(); got != 1 {
			t.Errorf("an hour after a good edit the list has %d entries, want 1", got)
		}
	})
}

func TestAnAdditionLosesNoLineThatIsAppendedMeanwhile(t *testing.T) {
	const each = 200
	path := filepath.Join(t.TempDir(), FileName)
	f, err := Open(path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	var operator sync.WaitGroup
	operator.Go(func() { // As the guide does: echo ... | tee -a allow.txt
		for i := range each {
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
			_, failed := fmt.Fprintf(file, "signer appended%d.example\n", i)
			if err := errors.Join(err, failed, file.Close()); err != nil {
				t.Error(err)
			}
			time.Sleep(100 * time.Microsecond)
		}
	})
	for i := range each {
		if err := f.Add(fmt.Sprintf("signer added%d.example", i)); err != nil {
			t.Error(err)
		}
	}
	operator.Wait()
	if text, _ := os.ReadFile(path); strings.Count(string(text), "appended") != each {
		t.Errorf("%d of the operator's %d lines are left", strings.Count(string(text), "appended"), each)
	}
}

func TestAnAdditionLeavesAPrivateListPrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	failed := os.WriteFile(path, []byte("sender doctor@clinic.example\n"), 0o600)
	f, err := Open(path, slog.New(slog.DiscardHandler))
	if err := errors.Join(failed, err); err != nil {
		t.Fatal(err)
	}
	if err := f.Add("sender news@club.example"); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("its mode was -rw-------, and is %v (%v)", info.Mode(), err)
	}
}

// hungLog stands in for the disk: a look at an edited file cannot end until it has been logged.
type hungLog chan struct{}

func (h hungLog) Write(p []byte) (int, error) { <-h; return len(p), nil }

func TestALookupDoesNotWaitForAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, hung := filepath.Join(t.TempDir(), FileName), make(hungLog)
		f, err := Open(path, slog.New(slog.NewTextHandler(hung, nil)))
		if err := errors.Join(err, os.WriteFile(path, []byte("signer bank.example\n"), 0o644)); err != nil {
			t.Fatal(err)
		}
		go f.Follow(t.Context())
		time.AfterFunc(time.Minute, func() { close(hung) })
		began := time.Now()
		for range 10 {
			time.Sleep(checkEvery)
			f.List()
		}
		if waited := time.Since(began) - 10*checkEvery; waited > time.Second {
			t.Errorf("ten lookups waited for %v", waited)
		}
		if time.Sleep(time.Minute); f.List().Len() != 1 {
			t.Error("the edit was not read once the disk was back")
		}
	})
}
