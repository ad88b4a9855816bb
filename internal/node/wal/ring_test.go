package wal_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

const sector, page = 512, 4096

// ringless is a disk on which each Sync syncs the files, as one does when the ring is full.
type ringless struct{ wal.FS }

func (ringless) RingBytes() int { return 0 }

// onlyInTheRing returns a disk after a power cut. Each of three syncs has a page of its ring, with three records of a sector each.
func onlyInTheRing(t *testing.T) (fs *memfs.FS, ring wal.File, records []record) {
	fs = memfs.New()
	l := expect(t, fs, nil, false)
	for i := range 9 {
		if records = append(records, add(t, l, 1, strings.Repeat(fmt.Sprint(i), 454))...); i%3 == 2 {
			must(t, l.Sync())
		}
	}
	if fs.Size() != fs.RingBytes() { // Unsynced, those bytes could cost all of the file.
		t.Fatal("the file was written too")
	}
	fs.Crash(nil)
	ring, err := fs.Open(wal.RingName)
	must(t, err)
	return fs, ring, records
}

func TestATornWriteToTheRingIsNoDamage(t *testing.T) {
	for missing := range 1 << 3 {
		fs, ring, records := onlyInTheRing(t)
		for i := 2; i >= 0; i-- {
			if missing>>i&1 == 1 {
				ring.WriteAt(make([]byte, sector), int64(2*page+i*sector))
				records = records[:6+i]
			}
		}
		must(t, ring.Sync())
		expectAndGoOn(t, fs, records, false)
	}
}

func TestDamageAtEveryByteOfTheRingIsReported(t *testing.T) {
	whole, _, records := onlyInTheRing(t)
	for i := range records {
		for at := range sector {
			fs := whole.Snapshot()
			fs.Damage(i/3*page + i%3*sector + at)
			expect(t, fs, slices.Concat(records[:i], records[i+1:]), true)
		}
	}
}

func TestZerosInTheRingBeforeItsLastWriteAreDamage(t *testing.T) {
	for i := range 6 {
		fs, ring, records := onlyInTheRing(t)
		ring.WriteAt(make([]byte, sector), int64(i/3*page+i%3*sector))
		expect(t, fs, slices.Concat(records[:i], records[i/3*3+3:]), true)
	}
}

func TestAnUnreadablePageOfTheRingCostsOnlyItsRecords(t *testing.T) {
	fs, _, records := onlyInTheRing(t)
	expect(t, badSector{fs, 2 * page, 3 * page, new(math.MaxInt)}, records[:6], true)
}

// Syncs of all sizes, in two epochs, go round the ring. The last of each life is cut short by a kill or a power cut.
func TestManyLivesLoseNothingThatWasSynced(t *testing.T) {
	for seed := range uint64(200) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), memfs.New()
		var synced, unsure []record
		for range 8 {
			l, got, damaged := open(t, fs)
			slices.SortStableFunc(synced, func(a, b record) int { return cmp.Compare(a.epoch, b.epoch) })
			sure := slices.DeleteFunc(slices.Clone(got), func(r record) bool { return slices.Contains(unsure, r) })
			if damaged || !slices.Equal(sure, synced) {
				t.Fatalf("seed %d: replayed %.8v, damaged %v; want %.8v", seed, sure, damaged, synced)
			}
			synced, unsure = got, nil
			for left := random.IntN(8); left >= 0; left-- {
				synced, unsure = append(synced, unsure...), nil
				for range 1 + random.IntN(3) {
					payload := strings.Repeat(fmt.Sprint(random.Uint32()), 1+random.IntN(1<<random.IntN(12)))
					unsure = append(unsure, add(t, l, 1+random.Uint64N(2), payload)...)
				}
				if left == 0 {
					fs.FailSyncs(memfs.Hangs)
				}
				if err := l.Sync(); (err != nil) != (left == 0) {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			if fs.FailSyncs(memfs.None); random.IntN(4) > 0 {
				fs.Crash(random)
			}
		}
	}
}

// If today's program writes testdata/ring.v1 otherwise, the format has changed: give it a new name, and keep reading this one.
func TestTheRingIsWrittenAsItsGoldenFileHasIt(t *testing.T) {
	folders := map[string]string{"disk": t.TempDir()}
	if memory, err := os.MkdirTemp("/dev/shm", ""); err == nil {
		defer os.RemoveAll(memory)
		folders["memory"] = memory
	}
	for name, dir := range folders {
		file := filepath.Join(dir, "00000000000000000001-ABCDEFGHIJKL.v4.log")
		must(t, os.WriteFile(file, nil, 0o600))
		l := expect(t, wal.OS(dir), nil, false)
		var records []record
		for _, payload := range []string{strings.Repeat("two sectors ", 50), "the next sync"} {
			records = append(records, add(t, l, 1, payload)...)
			must(t, l.Sync())
		}
		written, err := os.ReadFile(filepath.Join(dir, wal.RingName))
		must(t, err)
		golden, err := os.ReadFile(filepath.Join("testdata", wal.RingName))
		must(t, err)
		if !bytes.Equal(bytes.TrimRight(written, "\x00"), golden) {
			t.Errorf("in %s the ring begins %.600q", name, written)
		}
		must(t, os.Truncate(file, 0))
		expect(t, wal.OS(dir), records, false)
	}
}

func TestALaterRingIsRefused(t *testing.T) {
	if err := wal.CheckNames([]string{wal.RingName, "ring.v2"}); err == nil || !strings.HasPrefix(err.Error(), "ring.v2: a newer") {
		t.Errorf("err = %v", err)
	}
}

// A liar of the lab keeps no ring, and may be given a folder that has one.
func TestARingIsReadWhateverSizeTheNextWillHave(t *testing.T) {
	fs, _, records := onlyInTheRing(t)
	expect(t, ringless{fs}, records, false)
}

// The first release knew no ring. After a crash of the second, it wrote on from the ends of the files.
func TestAnOldRingOverwritesNoNewerRecord(t *testing.T) {
	for _, size := range []int{1, 454, 10_000} {
		fs, _, _ := onlyInTheRing(t)
		must(t, fs.Rename(wal.RingName, "unknown"))
		l := expect(t, ringless{fs}, nil, false)
		newer := add(t, l, 1, strings.Repeat("n", size), "and another")
		must(t, l.Sync())
		must(t, fs.Rename("unknown", wal.RingName))
		expect(t, fs, newer, true)
	}
}

func TestTheRingMendsABadRecordOfAFile(t *testing.T) {
	fs, _, records := onlyInTheRing(t)
	must(t, expect(t, fs, records, false).Close())
	fs.Damage(int(records[4].offset))
	expect(t, fs, records, false)
}

func TestTheLastFormatOpensWholeAndIsRenamedWhereverThatIsCutShort(t *testing.T) {
	for done := range 3 {
		fs := memfs.New()
		l := expect(t, fs, nil, false)
		records := slices.Concat(add(t, l, 1, "one"), add(t, l, 2, "two"), add(t, l, 3, "three"))
		must(t, l.Sync())
		names, _ := fs.List()
		for _, name := range names[:3] {
			must(t, fs.Rename(name, strings.Replace(name, ".v4.", ".v3.", 1)))
		}
		fs.FailOnce(done, memfs.Lost)
		if _, err := wal.Open(fs, [32]byte{}); err == nil {
			t.Fatalf("it opens with only %d new names", done)
		}
		expect(t, fs, records, false)
		fs.Crash(nil)
		if after, _ := fs.List(); !slices.Equal(after, names) {
			t.Errorf("the files are %v, and not %v", after, names)
		}
	}
}
