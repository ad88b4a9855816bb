package wal_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

type slowDisk struct{ wal.FS }

func (d slowDisk) Open(name string) (wal.File, error) {
	f, err := d.FS.Open(name)
	return slowFile{f}, err
}

type slowFile struct{ wal.File }

func (f slowFile) Sync() error {
	time.Sleep(time.Second)
	return f.File.Sync()
}

func TestAStartWaitsForASlowDiskOnceForAllFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, records := memfs.New(), []record(nil)
		l := expect(t, fs, nil, false)
		for epoch := range uint64(28) {
			records = append(records, add(t, l, 1+epoch, "a report")...)
		}
		must(t, l.Sync())
		began := time.Now()
		if expect(t, slowDisk{fs}, records, false); time.Since(began) > 2*time.Second { // The ring comes first.
			t.Errorf("it took %v", time.Since(began))
		}
	})
}
