package backlog

import (
	"encoding/binary"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func sighting(i int) Sighting {
	item, _ := evidence.NewItem(evidence.Claim, binary.BigEndian.AppendUint64(make([]byte, 12), uint64(i)))
	return Sighting{item, time.UnixMilli(1_800_000_000_000 + int64(i))}
}

func sightings(from, to int) (all []Sighting) {
	for i := from; i < to; i++ {
		all = append(all, sighting(i))
	}
	return all
}

func load(t *testing.T, dir string) *Backlog {
	b := new(Backlog)
	if err := b.Load(dir); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.Close)
	return b
}

func add(b *Backlog, some []Sighting) error {
	for range some {
		if !b.Reserve(time.Now()) {
			return syscall.ENOBUFS
		}
	}
	return b.Write(some)
}

func workOff(t *testing.T, b *Backlog) (all []Sighting) {
	for {
		part, some, err := b.Newest()
		if err != nil {
			t.Fatal(err)
		}
		if part == nil {
			return all
		}
		all = append(all, some...)
		b.Remove(part)
	}
}

func TestWhatWasWrittenIsFoundByTheNextRunNewestFirst(t *testing.T) {
	dir := filepath.Join(t.TempDir(), DirName)
	killed, older, newer, newest := load(t, dir), sightings(0, partSightings), sightings(5000, 5007), sightings(6000, 6003)
	if add(killed, older) != nil || add(killed, newer) != nil {
		t.Fatal("a write failed")
	}
	if part, _, _ := killed.Newest(); part == nil { // To begin on a part does not remove it.
		t.Fatal("it has no part")
	}
	b := load(t, dir)
	if err := add(b, newest); err != nil || b.Sync() != nil || b.Len() != partSightings+10 {
		t.Fatalf("it has %d: %v", b.Len(), err)
	}
	if got := workOff(t, b); !slices.Equal(got, slices.Concat(newest, newer, older)) {
		t.Errorf("it gives %d sightings, beginning with %v", len(got), got[:1])
	}
	if left := load(t, dir).Len(); left != 0 || b.Len() != 0 {
		t.Errorf("%d are left on disk, and %d are counted", left, b.Len())
	}
}

func TestAFullBacklogHasRoomOnceAPartIsWorkedOff(t *testing.T) {
	b := load(t, t.TempDir())
	for some := range slices.Chunk(sightings(0, MaxSightings), 1<<16) {
		if err := add(b, some); err != nil {
			t.Fatal(err)
		}
	}
	if b.Reserve(time.Now()) {
		t.Error("it has room for one more")
	}
	part, _, _ := b.Newest()
	if b.Remove(part); !b.Reserve(time.Now()) {
		t.Error("it has none")
	}
}

func TestDamageCostsOnlyItsOwnRecord(t *testing.T) {
	all := sightings(0, 3)
	records := encode(all)
	for i := range records {
		damaged := slices.Clone(records)
		damaged[i] ^= 0x10
		lost := i / (len(records) / 3)
		if got := decode(damaged); !slices.Equal(got, slices.Delete(slices.Clone(all), lost, lost+1)) {
			t.Errorf("with byte %d changed: %v", i, got)
		}
		if got := decode(records[:i]); !slices.Equal(got, all[:lost]) {
			t.Errorf("cut to %d bytes: %v", i, got)
		}
	}
}

func TestTheFormatStays(t *testing.T) {
	const golden = "15020000000000000000000000000000000000000007000001a3185c5007376ae4ae"
	if got := hex.EncodeToString(encode(sightings(7, 8))); got != golden {
		t.Errorf("a record is now %s; a new format needs a new DirName, and must still read this one", got)
	}
}

func TestAFailedWriteIsToldAndLeavesNoRoomForAWhile(t *testing.T) {
	dir := filepath.Join(t.TempDir(), DirName)
	b := load(t, dir)
	os.WriteFile(dir, nil, 0o600)
	if add(b, sightings(0, 3)) == nil || b.Len() != 0 || b.Reserve(time.Now()) {
		t.Errorf("with a file in its folder's place it has %d, or room", b.Len())
	}
	os.Remove(dir)
	if !b.Reserve(time.Now().Add(restAfterFailure)) || b.Write(sightings(3, 4)) != nil || !slices.Equal(workOff(t, b), sightings(3, 4)) {
		t.Error("it does not recover")
	}
}

func TestAHungWriteIsGivenUp(t *testing.T) {
	dir := t.TempDir()
	b, pipe := load(t, dir), filepath.Join(dir, "00000000000000000001")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil { // To open that waits for a reader.
		t.Fatal(err)
	}
	if err := add(b, sightings(0, 1)); err != errHung || b.Reserve(time.Now().Add(time.Hour)) {
		t.Errorf("it has room, or said %v", err)
	}
	reader, _ := os.Open(pipe)
	defer reader.Close()
	for deadline := time.Now().Add(time.Minute); !b.Reserve(time.Now().Add(time.Hour)); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it has no room, though the write has ended")
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(sightings(0, 2)))
	f.Fuzz(func(t *testing.T, records []byte) {
		got := decode(records)
		if again := encode(got); len(again) > len(records) || !slices.Equal(decode(again), got) {
			t.Errorf("%x gives %v", records, got)
		}
	})
}
