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

// Linux shows a reader one long append a page at a time. Here each page ends within the first word of a line.
func TestAnAdditionTakesNoHalfWrittenLineForAMistake(t *testing.T) {
	lines := strings.Repeat("\n", 509) + strings.Repeat(fmt.Sprintf("%-511s\n", "signer a.example"), 4000)
	for range 30 {
		path := filepath.Join(t.TempDir(), FileName)
		file, failed := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
		f, err := Open(path, slog.New(slog.DiscardHandler))
		if err := errors.Join(failed, err); err != nil {
			t.Fatal(err)
		}
		appended := make(chan error, 1)
		go func() {
			_, err := file.WriteString(lines)
			appended <- errors.Join(err, file.Close())
		}()
		for f.version().size == 0 && len(appended) == 0 {
		}
		if err := errors.Join(f.Add("signer added.example"), <-appended); err != nil {
			t.Fatal(err)
		}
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

// followed returns a list of one entry, whose edits are read.
func followed(t *testing.T) (f *File, write func(text string)) {
	path := filepath.Join(t.TempDir(), FileName)
	write = func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	write("signer bank.example\n")
	f, err := Open(path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	go f.Follow(t.Context())
	return f, write
}

func TestASlowRewriteWithABadLineLeavesTheOldList(t *testing.T) {
	for takes, want := range map[time.Duration]int{600 * time.Millisecond: 1, 10 * time.Second: 1, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			f, write := followed(t)
			write("")
			if time.Sleep(takes); takes > checkEvery && f.List().Len() != 0 {
				t.Error("an empty file did not take effect")
			}
			write("signer bank.example\ntypo\n")
			if time.Sleep(checkEvery); f.List().Len() != want {
				t.Errorf("after being empty for %v it has %d entries, want %d", takes, f.List().Len(), want)
			}
		})
	}
}

func TestAReplacementOfTheSameSizeAndDateIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := followed(t)
		old, err := os.Stat(f.path)
		if err != nil {
			t.Fatal(err)
		}
		next := f.path + ".new"
		if err := errors.Join(os.WriteFile(next, []byte("signer a.b\nsigner c\n"), 0o644), os.Chtimes(next, old.ModTime(), old.ModTime()), os.Rename(next, f.path)); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(checkEvery); f.List().Len() != 2 {
			t.Error("the old list is still in force")
		}
	})
}

func TestABadLineLosesNoEntryToARewriteInPlace(t *testing.T) {
	const first, second = "signer club.example\n", "signer school.example\n"
	for name, tc := range map[string]struct {
		states []string
		apart  time.Duration
		want   int // the list begins with one entry, which is none of those
	}{
		"seen empty":         {[]string{"", first, first + "typo\n"}, checkEvery, 2},
		"never seen empty":   {[]string{first, first + "typo\n"}, checkEvery, 2},
		"for minutes":        {[]string{"", first, first + second, first + second + "typo\n"}, 50 * time.Second, 3},
		"twice":              {[]string{first, first + "typo\n", first, first + "typo\n"}, checkEvery, 2},
		"and then mended":    {[]string{first, first + "typo\n", first}, checkEvery, 1},
		"long after an edit": {[]string{first, first + "typo\n"}, time.Hour, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, write := followed(t)
			time.Sleep(lookEvery / 4) // So that no look falls within a write, and sees one more state.
			for _, text := range tc.states {
				write(text)
				time.Sleep(tc.apart)
			}
			if got := f.List().Len(); got != tc.want {
				t.Errorf("%s: it has %d entries, want %d", name, got, tc.want)
			}
		})
	}
}

func TestARewriteThatFailsEveryHourNeverLosesTheOldList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, write := followed(t)
		for hour := range 3 {
			write("")
			time.Sleep(10 * time.Second)
			write("typo\n")
			if time.Sleep(time.Hour); f.List().Len() != 1 {
				t.Fatalf("in hour %d it has %d entries, want 1", hour, f.List().Len())
			}
		}
	})
}

func TestABadLineBringsBackNoEntryThatARenamedFileCommentedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, write := followed(t)
		const next = "# signer club.example\n"
		if err := errors.Join(os.WriteFile(f.path+".new", []byte(next), 0o644), os.Rename(f.path+".new", f.path)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(checkEvery)
		write(next + "typo\n")
		if time.Sleep(checkEvery); f.List().Len() != 0 {
			t.Errorf("it has %d entries, want none", f.List().Len())
		}
	})
}

func TestABadLineBringsBackNoEntryThatARenamedFileLacked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, write := followed(t)
		const next = "signer club.example\nsigner school.example\n"
		if err := errors.Join(os.WriteFile(f.path+".new", []byte(next), 0o644), os.Rename(f.path+".new", f.path)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(checkEvery)
		write(next + "typo\n")
		if time.Sleep(checkEvery); f.List().Len() != 2 {
			t.Errorf("it has %d entries, want 2", f.List().Len())
		}
	})
}

func TestAnEntryThatCannotMatchCostsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, write := followed(t)
		write("signer a.example\nsigner d=bank.example\nsender \"a@b.example\"\nclient 192.0.2.*\nsigner b.example\n")
		time.Sleep(checkEvery)
		edited, failed := f.List(), f.Add("signer c.example")
		opened, err := Open(f.path, f.log)
		if err := errors.Join(failed, err); err != nil {
			t.Fatal(err)
		}
		for i, list := range []List{edited, f.List(), opened.List()} {
			if list.Len() != min(2+i, 3) || len(list.Warnings()) != 3 || !list.has(KindSigner, "b.example") {
				t.Errorf("list %d has %d entries, and the warnings %v", i, list.Len(), list.Warnings())
			}
		}
	})
}

func TestATypoBringsBackNoEntryThatWasRemovedInPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, write := followed(t)
		const kept = "signer club.example\n"
		write("signer spam.example\n" + kept)
		time.Sleep(time.Hour)
		write(kept)
		time.Sleep(10 * time.Second)
		write(kept + "typo\n")
		if time.Sleep(checkEvery); f.List().Len() != 1 {
			t.Errorf("it has %d entries", f.List().Len())
		}
	})
}
