package wal_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

// shelved is what the files beside a log hold.
type shelved map[string]string

func openShelved(t testing.TB, fs wal.FS) (l *wal.Log, has shelved, damaged bool) {
	t.Helper()
	l, err := wal.Open(fs, network)
	must(t, err)
	_, err = l.Replay(func(uint64, int64, []byte) {})
	must(t, err)
	lengths, _, damaged, err := l.OpenFiles()
	must(t, err)
	has = shelved{}
	for name, length := range lengths {
		all := make([]byte, length)
		must(t, l.ReadFile(name, 0, all))
		has[name] = string(all)
	}
	return l, has, damaged
}

// change makes some, of every size that takes another way to the disk.
func (s shelved) change(t testing.TB, l *wal.Log, random *rand.Rand) {
	t.Helper()
	for range 1 + random.IntN(4) {
		name := fmt.Sprint("file-", random.IntN(6))
		if random.IntN(8) == 0 {
			l.RemoveFile(name)
			delete(s, name)
			continue
		}
		size := []int{0, 30, 30, 30, 700, 700, 3000}[random.IntN(7)]
		if random.IntN(60) == 0 {
			size = 140 << 10
		}
		added := bytes.Repeat([]byte{byte(1 + random.IntN(255))}, size)
		must(t, l.AppendFile(name, added))
		s[name] += string(added)
	}
	add(t, l, 1, "a record of the log")
}

// changeAndSync returns what the files held at the last sync that succeeded, and at the end.
func (s shelved) changeAndSync(t testing.TB, l *wal.Log, random *rand.Rand, syncs int) (synced, last shelved, failed bool) {
	t.Helper()
	synced, last = s, maps.Clone(s)
	for range syncs {
		last.change(t, l, random)
		if l.Sync() != nil {
			return synced, last, true
		}
		synced = maps.Clone(last)
	}
	return synced, last, false
}

func TestTheFilesAreAsAtOneSyncWhereverAWriteFails(t *testing.T) {
	for _, how := range []memfs.Failure{memfs.Lost, memfs.Saved, memfs.Hangs} {
		for _, ending := range []string{"kill", "power cut", "torn", "kill, then power cut"} {
			t.Run(fmt.Sprint(how, " ", ending), func(t *testing.T) {
				t.Parallel()
				for skip, failed := 0, true; failed || skip < 100; skip++ {
					fs, random := memfs.New(), rand.New(rand.NewPCG(uint64(how), 1))
					l, has, _ := openShelved(t, fs)
					for run, syncs := range []int{24, 6, 6} { // A recovery is cut short too.
						fs.FailOnce([]int{skip, skip % 23, skip % 7}[run], how)
						synced, last, fails := has.changeAndSync(t, l, random, syncs)
						if run == 0 {
							failed = fails
						}
						fs.FailOnce(0, memfs.None)
						switch ending {
						case "power cut":
							fs.Crash(nil)
						case "torn":
							fs.Crash(rand.New(rand.NewPCG(uint64(skip), 2)))
						case "kill, then power cut": // What a start has shown is safe.
							_, synced, _ = openShelved(t, fs)
							last = synced
							fs.Crash(random)
						}
						var damaged bool
						l, has, damaged = openShelved(t, fs)
						if damaged || !maps.Equal(has, synced) && !maps.Equal(has, last) {
							t.Fatalf("after failure %d of run %d the files are those of no sync; damaged: %v", skip, run, damaged)
						}
					}
				}
			})
		}
	}
}

func TestAFullDiskLosesNoSyncedFile(t *testing.T) {
	for room := 1; room < 60<<10; room += 397 {
		fs := memfs.New()
		l, has, _ := openShelved(t, fs)
		fs.SetCapacity(room)
		synced, last, failed := has.changeAndSync(t, l, rand.New(rand.NewPCG(1, 1)), 200)
		if _, has, damaged := openShelved(t, fs); !failed || damaged || !maps.Equal(has, synced) && !maps.Equal(has, last) {
			t.Fatalf("with room for %d bytes the files are those of no sync; failed: %v, damaged: %v", room, failed, damaged)
		}
	}
}

// filled returns a disk that has some of its files' bytes only in the ring.
func filled(t testing.TB) (*memfs.FS, shelved) {
	fs := memfs.New()
	l, want, _ := openShelved(t, fs)
	for i := range 8 {
		name := fmt.Sprint("file-", i%3)
		want[name] += strings.Repeat(fmt.Sprint(i), 300)
		must(t, l.AppendFile(name, []byte(strings.Repeat(fmt.Sprint(i), 300))))
		must(t, l.Sync())
	}
	return fs, want
}

// The caller's checksums find a byte that has changed within a file. Whatever else changes must be reported, and be reported until a sync.
func TestDamageToTheFilesIsReportedOrChangesOneByte(t *testing.T) {
	whole, want := filled(t)
	for position := 0; position < whole.Size(); position += 1 + position%3 {
		fs := whole.Snapshot()
		fs.Damage(position)
		l, has, damaged := openShelved(t, fs)
		wrong := 0
		for name, text := range want {
			for i := range len(text) {
				if i >= len(has[name]) || has[name][i] != text[i] {
					wrong++
				}
			}
		}
		if !damaged && wrong > 1 || wrong > 300 {
			t.Fatalf("damage at %d costs %d bytes, where a sync has 300; reported: %v", position, wrong, damaged)
		}
		synced, _, _ := has.changeAndSync(t, l, rand.New(rand.NewPCG(1, 1)), 1)
		fs.Crash(nil)
		if _, has, damaged := openShelved(t, fs); damaged || !maps.Equal(has, synced) {
			t.Fatalf("after damage at %d and a sync, the files are others; damaged: %v", position, damaged)
		}
	}
}

func TestALostOrShortFileIsReportedUntilASyncHasSucceeded(t *testing.T) {
	whole, want := filled(t)
	names, _ := whole.List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == wal.RingName }) {
		for _, removed := range []bool{false, true} {
			for skip, failed := 0, true; failed; skip++ {
				fs := whole.Snapshot()
				file, _ := fs.Open(name)
				if must(t, file.Truncate(60)); removed {
					must(t, fs.Remove(name))
					must(t, fs.SyncDir())
				}
				l, has, damaged := openShelved(t, fs)
				for short, text := range want {
					if !damaged || len(has[short]) != len(text) || has[short] != text && !strings.HasPrefix(name, short) {
						t.Fatalf("without %s, %s has changed; damaged: %v", name, short, damaged)
					}
				}
				must(t, l.AppendFile("told", nil))
				fs.FailOnce(skip, memfs.Lost)
				failed = l.Sync() != nil
				fs.FailOnce(0, memfs.None)
				fs.Crash(nil)
				_, after, damaged := openShelved(t, fs)
				_, told := after["told"]
				if delete(after, "told"); !told && !damaged || !failed && damaged || !maps.Equal(has, after) {
					t.Fatalf("without %s, and failure %d: told %v, damaged %v, the same files %v", name, skip, told, damaged, maps.Equal(has, after))
				}
			}
		}
	}
}

// counting counts what is done to a disk.
type counting struct {
	wal.FS
	writes, reads, open *int
}

func newCounting(fs wal.FS) counting { return counting{fs, new(int), new(int), new(int)} }

type countingFile struct {
	wal.File
	counting counting
}

func (c counting) Open(name string) (wal.File, error) {
	f, err := c.FS.Open(name)
	*c.open++
	return countingFile{f, c}, err
}

func (f countingFile) Close() error { *f.counting.open--; return f.File.Close() }

func (f countingFile) WriteAt(b []byte, at int64) (int, error) {
	*f.counting.writes++
	return f.File.WriteAt(b, at)
}

func (f countingFile) ReadAt(b []byte, at int64) (int, error) {
	*f.counting.reads++
	return f.File.ReadAt(b, at)
}

func TestASyncOfManyFilesAndTheLogIsOneWrite(t *testing.T) {
	fs := newCounting(wal.OS(t.TempDir()))
	l, _, _ := openShelved(t, fs)
	for round := range 20 {
		before := *fs.writes
		for i := range 100 {
			must(t, l.AppendFile(fmt.Sprint("file-", i), []byte("some bytes")))
		}
		add(t, l, 1, "a record")
		must(t, l.Sync())
		for i := range 100 {
			must(t, l.ReadFile(fmt.Sprint("file-", i), 0, make([]byte, 10*(round+1))))
		}
		if writes := *fs.writes - before; round > 0 && writes != 1 || *fs.reads > 0 {
			t.Fatalf("sync %d takes %d writes, and recent bytes %d reads", round, writes, *fs.reads)
		}
	}
	must(t, l.Close())
	l, has, _ := openShelved(t, fs)
	if len(has) != 100 || *fs.open > 20 {
		t.Errorf("having read %d files, it keeps %d open", len(has), *fs.open)
	}
	if must(t, l.Close()); *fs.open != 0 {
		t.Errorf("%d files stay open", *fs.open)
	}
}

func TestTheFolderDoesNotGrowWithItsHistory(t *testing.T) {
	fs := memfs.New()
	l, _, _ := openShelved(t, ringless{fs})
	for i := range 3000 {
		must(t, l.AppendFile(fmt.Sprint("file-", i), []byte("some bytes")))
		l.RemoveFile(fmt.Sprint("file-", i-3))
		must(t, l.Sync())
	}
	fs.Crash(nil)
	_, has, damaged := openShelved(t, fs)
	if names, _ := fs.List(); len(has) != 3 || damaged || len(names) != 4 || fs.Size() > 20<<10 {
		t.Errorf("for %d files it has %d bytes in %v; damaged: %v", len(has), fs.Size(), names, damaged)
	}
}

func TestFilesAreReadAndWrittenDuringSyncs(t *testing.T) {
	fs := memfs.New()
	l, want, _ := openShelved(t, fs)
	var syncing sync.WaitGroup
	done := make(chan struct{})
	syncing.Go(func() {
		for l.Sync() == nil {
			select {
			case <-done:
				return
			default:
			}
		}
	})
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		want.change(t, l, random)
		for name, text := range want {
			from := random.IntN(len(text) + 1)
			got := make([]byte, min(len(text)-from, 5000))
			if must(t, l.ReadFile(name, int64(from), got)); !strings.HasPrefix(text[from:], string(got)) {
				t.Fatalf("%s has other bytes at %d", name, from)
			}
		}
	}
	close(done)
	syncing.Wait()
	must(t, l.Sync())
	fs.Crash(nil)
	if _, has, damaged := openShelved(t, fs); damaged || !maps.Equal(has, want) {
		t.Errorf("the files are others; damaged: %v", damaged)
	}
}

func TestShelvesOfTwoDisksAreRefused(t *testing.T) {
	fs, _ := filled(t)
	_, err := fs.Open("file-9.0.AAAAAAAAAAAA.shelf")
	must(t, err)
	if _, err := wal.Open(fs, network); err == nil || !strings.Contains(err.Error(), "two logs were mixed") {
		t.Errorf("it opens with %v", err)
	}
}
