package wal_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

// longestWait is all the time for which a node may be stale in a minute. Nothing is confirmed while its Sync lasts.
const longestWait = 5 * time.Second

// A timedDisk has a real disk's ring. Each sync takes some time, and several can run at once.
type timedDisk struct {
	wal.FS
	sync time.Duration
}

func (timedDisk) RingBytes() int { return wal.OS("").RingBytes() }

func (d timedDisk) SyncDir() error {
	time.Sleep(d.sync)
	return d.FS.SyncDir()
}

func (d timedDisk) Open(name string) (wal.File, error) {
	f, err := d.FS.Open(name)
	return timedFile{f, d.sync}, err
}

type timedFile struct {
	wal.File
	sync time.Duration
}

func (f timedFile) Sync() error {
	time.Sleep(f.sync)
	return f.File.Sync()
}

// fillTheRing adds to some shelves once. Mail then comes for three epochs, and fills the ring twice.
func fillTheRing(t *testing.T, sync time.Duration, dealt int) {
	synctest.Test(t, func(t *testing.T) {
		const rounds = 120
		disk := timedDisk{memfs.New(), sync}
		l, _, _ := openShelved(t, disk)
		add(t, l, 1, "a first record")
		must(t, l.AppendFile("labels", []byte("a label")))
		must(t, l.Sync())
		for shelf := range dealt {
			must(t, l.AppendFile(fmt.Sprint("old-", shelf), []byte("a note")))
		}
		mail, longest := strings.Repeat("m", disk.RingBytes()/rounds), time.Duration(0)
		for round := range rounds {
			epoch := uint64(1 + 3*round/rounds)
			add(t, l, epoch, mail)
			must(t, l.AppendFile(fmt.Sprint("new-", epoch), []byte(mail)))
			must(t, l.AppendFile("labels", []byte("a label")))
			began := time.Now()
			must(t, l.Sync())
			longest = max(longest, time.Since(began))
		}
		if longest > longestWait {
			t.Errorf("mail waited %v for a disk that syncs in %v", longest, sync)
		}
	})
}

func TestACheckpointOfAFewFilesIsSoonOver(t *testing.T) {
	fillTheRing(t, 50*time.Millisecond, 0)
	fillTheRing(t, 100*time.Millisecond, 0)
}

func TestACheckpointAfterAVersionIsSoonOver(t *testing.T) {
	if !knownbug.Open(t, "L300", `^mail waited \S+ for a disk that syncs in 50ms`) {
		fillTheRing(t, 50*time.Millisecond, 300)
	}
}

func TestACheckpointOnASlowDiskIsSoonOver(t *testing.T) {
	if !knownbug.Open(t, "L304", `^mail waited \S+ for a disk that syncs in 1s`) {
		fillTheRing(t, time.Second, 0)
	}
}
