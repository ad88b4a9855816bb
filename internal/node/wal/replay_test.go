package wal_test

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

// killedBeforeSync is the disk of a process that dies between its write and its fsync.
type killedBeforeSync struct{ wal.FS }

type neverSynced struct{ wal.File }

func (fs killedBeforeSync) Open(name string) (wal.File, error) {
	f, err := fs.FS.Open(name)
	return neverSynced{f}, err
}

func (neverSynced) Sync() error { return nil }

// All that Replay visits "is durable when it returns" (replay.go). A second fsync reports success for pages
// that the first has lost. Sync guards against that, but Replay's fsync is tried again by the next start.
func TestWhatIsReplayedAfterAFailedStartIsDurable(t *testing.T) {
	fs := memfs.New()
	l, _, _ := open(t, killedBeforeSync{ringless{fs}})
	add(t, l, 1, "a batch")
	must(t, l.Sync())

	fs.FailSyncs(memfs.Lost)
	l, err := wal.Open(fs, network)
	must(t, err)
	if _, err := l.Replay(func(uint64, int64, []byte) {}); err == nil {
		t.Fatal("the first start should have failed")
	}
	l.Close()
	fs.FailSyncs(memfs.None)

	_, believed, _ := open(t, fs) // The service manager starts it again.
	fs.Crash(nil)
	if _, left, _ := open(t, fs); !slices.Equal(left, believed) {
		t.Errorf("the second start took %v for durable, and a power cut left %v", believed, left)
	}
}

// Replay promises that all that it visits is durable, and a member signs for it on that ground. Here a sync fails, and the
// file is not cut back: the cut fails too, or the process dies first. The operator restarts the node, as the error says to.
func TestWhatReplayShowsAfterAFailedSyncIsDurable(t *testing.T) {
	plain, ringed := memfs.New(), memfs.New()
	failASyncAndItsCut(t, plain, ringless{plain})
	failASyncAndItsCut(t, ringed, ringed)
}

func failASyncAndItsCut(t *testing.T, fs *memfs.FS, as wal.FS) {
	replay := func() (l *wal.Log, payloads []string) {
		l, err := wal.Open(as, network)
		must(t, err)
		_, err = l.Replay(func(_ uint64, _ int64, record []byte) { payloads = append(payloads, string(record)) })
		must(t, err)
		return l, payloads
	}
	l, _ := replay()
	add(t, l, 1, "before")
	must(t, l.Sync())

	add(t, l, 1, "a batch")
	fs.FailSyncs(memfs.Lost)
	if as.RingBytes() == 0 { // The ring is never cut.
		fs.FailOnce(2, memfs.Lost) // the write, the sync, and then the cut
	}
	if l.Sync() == nil {
		t.Fatal("the sync should fail")
	}
	fs.FailSyncs(memfs.None)

	l, shown := replay()
	must(t, l.Sync())
	fs.Crash(nil)
	if _, kept := replay(); !slices.Equal(kept, shown) {
		t.Errorf("after the restart the log showed %q, and a sync succeeded. After a power cut it has %q", shown, kept)
	}
}

// badSector is a disk on which so many reads of some bytes fail.
type badSector struct {
	wal.FS
	from, to int64
	failures *int
}

type badSectorFile struct {
	wal.File
	badSector
}

func (d badSector) Open(name string) (wal.File, error) {
	f, err := d.FS.Open(name)
	return badSectorFile{f, d}, err
}

func (f badSectorFile) ReadAt(into []byte, at int64) (int, error) {
	if *f.failures > 0 && at < f.to && at+int64(len(into)) > f.from {
		*f.failures--
		return 0, syscall.EIO
	}
	return f.File.ReadAt(into, at)
}

func TestAnUnreadableSectorCostsOnlyItsRecords(t *testing.T) {
	whole, _, records := saved(t, slices.Repeat([]string{strings.Repeat("x", 1000)}, 100)...)
	for from := int64(0); from < int64(whole.Size()); from += page {
		fs := whole.Snapshot()
		expect(t, badSector{fs, from, from + page, new(2)}, records, false) // A fault that passes costs nothing.
		others := slices.DeleteFunc(slices.Clone(records), func(r record) bool { return r.end() > from && r.end()-page <= from })
		expect(t, badSector{fs, from, from + page, new(math.MaxInt)}, others, true)
		expect(t, fs, records, false) // Nothing was cut off.
	}
}

// While a torn record cannot be read, it is not cut off, and others are synced behind it.
func TestATearThatWasUnreadableCutsOffNothingLater(t *testing.T) {
	fs, file, _ := saved(t, strings.Repeat("x", 9000))
	must(t, file.Truncate(100))
	l := expect(t, badSector{fs, 0, 100, new(math.MaxInt)}, nil, true)
	later := add(t, l, 1, "synced")
	must(t, l.Sync())
	expect(t, fs, later, true)
}
