package process

import "tallyfold.org/tallyfold/internal/node/wal"

// carelessDisk never syncs. A liar gives receipts for what it has not saved, and leaves a shared disk to the honest.
type carelessDisk struct{ wal.FS }

func newCarelessDisk(dir string) wal.FS { return carelessDisk{wal.OS(dir)} }

func (d carelessDisk) Open(name string) (wal.File, error) {
	f, err := d.FS.Open(name)
	return carelessFile{f}, err
}

func (carelessDisk) RingBytes() int { return 0 }

type carelessFile struct{ wal.File }

func (carelessFile) Sync() error { return nil }
