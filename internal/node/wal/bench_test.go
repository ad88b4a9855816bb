package wal_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/node/wal"
)

const benchRecordBytes = 200

// BenchmarkSync is a busy tick: 20 records, and a sync to the real disk.
func BenchmarkSync(b *testing.B) {
	l := expect(b, wal.OS(b.TempDir()), nil, false)
	record := make([]byte, benchRecordBytes)
	for b.Loop() {
		for range 20 {
			l.Append(1, record) // A failure shows in Sync.
		}
		must(b, l.Sync())
	}
}

// BenchmarkReplay is a restart with one 5-minute epoch, of about 18 MB, to read.
func BenchmarkReplay(b *testing.B) {
	fs := wal.OS(b.TempDir())
	l := expect(b, fs, nil, false)
	for range 18_000_000 / benchRecordBytes {
		add(b, l, 1, string(make([]byte, benchRecordBytes)))
	}
	must(b, l.Sync())
	for b.Loop() {
		l, err := wal.Open(fs, network)
		must(b, err)
		_, err = l.Replay(func(uint64, int64, []byte) {})
		must(b, err)
		must(b, l.Close())
	}
}
