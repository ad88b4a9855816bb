package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestNoLogIsDeletedBeforeItsListingsAreSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, saved := t.TempDir(), make(chan bool)
		l := newPeerLog(rulestest.Must(wal.Open(wal.OS(dir), [32]byte{})), slog.New(slog.DiscardHandler))
		defer l.Close()
		rulestest.Must(l.Replay(nil))
		rulestest.Must(l.Append(1, []byte("an update")))
		if err := l.Sync(); err != nil {
			t.Fatal(err)
		}
		files := func() int {
			synctest.Wait()
			return len(rulestest.Must(os.ReadDir(dir)))
		}
		go l.sweep(t.Context(), func(context.Context) bool { return <-saved })
		before := files()
		if _ = l.Drop(2); files() != before {
			t.Fatal("it has deleted a file")
		}
		if saved <- true; files() >= before {
			t.Error("it keeps the file")
		}
	})
}

// failingReads is a disk whose reads fail until a time.
type failingReads struct {
	wal.FS
	until time.Time
}

type failingFile struct {
	wal.File
	disk *failingReads
}

// RingBytes has a record go to its file at once, and be read from there.
func (*failingReads) RingBytes() int { return 0 }

func (d *failingReads) Open(name string) (wal.File, error) {
	f, err := d.FS.Open(name)
	return failingFile{f, d}, err
}

func (f failingFile) ReadAt(p []byte, offset int64) (int, error) {
	if time.Now().Before(f.disk.until) {
		return 0, &os.PathError{Op: "read", Err: syscall.EIO}
	}
	return f.File.ReadAt(p, offset)
}

func TestAFailedReadLosesNothingInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const record = "a report"
		disk, read := &failingReads{FS: wal.OS(t.TempDir())}, make([]byte, len(record))
		l := newPeerLog(rulestest.Must(wal.Open(disk, [32]byte{})), slog.New(slog.DiscardHandler))
		defer l.Close()
		rulestest.Must(l.Replay(nil))
		at := rulestest.Must(l.Append(1, []byte(record)))
		if err := l.Sync(); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		if l.Read(2, at, read) == nil || time.Since(began) > 0 {
			t.Error("it reads, or waits for, an epoch that it does not have")
		}
		disk.until = began.Add(5 * time.Second)
		if err := errors.Join(l.Read(1, at, read), l.Sync()); err != nil || string(read) != record {
			t.Errorf("after errors that passed it read %q: %v", read, err)
		}
		disk.until = began.Add(time.Hour)
		for range 10 {
			if l.Read(1, at, read) == nil || time.Since(began) > time.Minute {
				t.Fatal("it does not give up")
			}
		}
		if err := l.Sync(); !errors.Is(err, syscall.EIO) {
			t.Errorf("after errors that lasted, a sync gives %v", err)
		}
	})
}
