package wal_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

// saved returns a disk with one file that holds the payloads.
func saved(t testing.TB, payloads ...string) (*memfs.FS, wal.File, []record) {
	fs := memfs.New()
	l := expect(t, ringless{fs}, nil, false)
	records := add(t, l, 1, payloads...)
	must(t, l.Sync())
	names, _ := fs.List()
	file, err := fs.Open(names[0])
	must(t, err)
	return fs, file, records
}

func contents(file wal.File) []byte {
	data, _ := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
	return data
}

func (r record) end() int64 { return r.offset + int64(len(r.payload)) }

// expectAndGoOn also checks that the recovered log can be written to.
func expectAndGoOn(t testing.TB, fs *memfs.FS, want []record, wantDamage bool) {
	t.Helper()
	l := expect(t, fs, want, wantDamage)
	want = slices.Concat(want, add(t, l, 1, "after recovery"))
	must(t, l.Sync())
	fs.Crash(nil)
	expect(t, fs, want, wantDamage)
}

var sample = []string{"first", "", "third", "ends in zeros\x00\x00"}

func TestTailTornAtEveryByte(t *testing.T) {
	whole, _, _ := saved(t, sample...)
	for size := range int64(whole.Size()) {
		fs, file, records := saved(t, sample...)
		must(t, file.Truncate(size))
		expectAndGoOn(t, fs, slices.DeleteFunc(records, func(r record) bool { return r.end() > size }), false)
	}
}

func TestZerosAtTheTailAreATear(t *testing.T) {
	fs, file, records := saved(t, sample...)
	file.WriteAt(make([]byte, 4096), int64(fs.Size()))
	expectAndGoOn(t, fs, records, false)
}

func TestDamageAtEveryByteCostsOneRecord(t *testing.T) {
	whole, _, records := saved(t, sample...)
	for position := range whole.Size() {
		fs := whole.Snapshot()
		fs.Damage(position)
		hit := slices.IndexFunc(records, func(r record) bool { return int64(position) < r.end() })
		expectAndGoOn(t, fs, slices.Concat(records[:hit], records[hit+1:]), true)
	}
}

func TestNextRecordIsFoundAcrossBuffers(t *testing.T) {
	for size := 64<<10 - 50; size < 64<<10; size++ {
		fs, _, records := saved(t, strings.Repeat("x", size), "next")
		fs.Damage(0)
		expect(t, fs, records[1:], true)
	}
}

// The attacker knows the format, the epoch and where its payload will lie.
func TestPayloadCannotPoseAsARecord(t *testing.T) {
	_, file, model := saved(t, "", "forged")
	fs, _, records := saved(t, string(contents(file)[model[0].end():]), "honest")
	fs.Damage(0)
	expect(t, fs, records[1:], true)
}

// writeUntilFailure returns the records that were appended, and how many of them were synced.
func writeUntilFailure(t *testing.T, l *wal.Log) (appended []record, synced int, failed bool) {
	for i := range uint64(6) {
		appended = append(appended, add(t, l, 1+i/2, fmt.Sprint("a", i), fmt.Sprint("b", i))...)
		if l.Sync() != nil {
			if _, err := l.Append(9, nil); err == nil || l.Sync() == nil {
				t.Fatal("the log went on after a failure")
			}
			checkReads(t, l, appended)
			return appended, synced, true
		}
		synced = len(appended)
	}
	return appended, synced, false
}

func TestEveryWriteFails(t *testing.T) {
	for name, inject := range map[string]func(fs *memfs.FS, n int){
		"lost":      func(fs *memfs.FS, n int) { fs.FailOnce(n, memfs.Lost) },
		"saved":     func(fs *memfs.FS, n int) { fs.FailOnce(n, memfs.Saved) },
		"disk full": func(fs *memfs.FS, n int) { fs.SetCapacity(n + 1) },
	} {
		for _, powerCut := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, power cut %v", name, powerCut), func(t *testing.T) {
				for n := 0; ; n++ {
					fs := memfs.New()
					l := expect(t, fs, nil, false)
					inject(fs, n)
					appended, synced, failed := writeUntilFailure(t, l)
					if !failed {
						return
					}
					if powerCut {
						fs.Crash(rand.New(rand.NewPCG(uint64(n), 0)))
					}
					_, got, damaged := open(t, fs)
					if damaged || len(got) < synced || !slices.Equal(got, appended[:len(got)]) {
						t.Fatalf("failure %d: replayed %v, damaged %v; want at least %v", n, got, damaged, appended[:synced])
					}
					fs.Crash(nil)
					expect(t, fs, got, false)
				}
			})
		}
	}
}

func TestWhatIsReplayedIsDurable(t *testing.T) {
	source, file, records := saved(t, sample...)
	names, _ := source.List()
	fs := memfs.New()
	unsynced, _ := fs.Open(names[0])
	unsynced.WriteAt(contents(file), 0) // The writer was killed before its sync.
	expect(t, fs, records, false)
	fs.Crash(nil)
	expect(t, fs, records, false)
}

// FuzzReplay replaces any range of a file with any bytes.
func FuzzReplay(f *testing.F) {
	f.Add(uint8(0), uint8(0), []byte{})
	f.Add(uint8(30), uint8(40), make([]byte, 40))
	f.Add(uint8(60), uint8(255), []byte("tail"))
	f.Add(uint8(0), uint8(29), []byte{})
	f.Fuzz(func(t *testing.T, from, length uint8, patch []byte) {
		fs, file, records := saved(t, sample...)
		data := contents(file)
		start, end := min(int(from), len(data)), min(int(from)+int(length), len(data))
		must(t, file.Truncate(0))
		file.WriteAt(slices.Concat(data[:start], patch, data[end:]), 0)

		_, got, damaged := open(t, fs)
		for _, r := range got {
			if !slices.Contains(records, r) {
				t.Fatalf("replayed %v, which was never appended", r)
			}
		}
		for _, r := range records {
			if r.end() <= int64(start) && !slices.Contains(got, r) {
				t.Fatalf("lost %v, which lies before the damage", r)
			}
		}
		if !damaged && !slices.Equal(got, records[:len(got)]) {
			t.Fatalf("replayed %v, with a gap, and reported no damage", got)
		}
		expectAndGoOn(t, fs, got, damaged)
	})
}
