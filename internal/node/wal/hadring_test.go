package wal_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestAnEmptiedRingIsNoRing(t *testing.T) {
	dir := t.TempDir()
	run := func() (hadRing bool) {
		log := rulestest.Must(wal.Open(wal.OS(dir), [32]byte{}))
		rulestest.Must(log.Replay(func(uint64, int64, []byte) {}))
		rulestest.Must(log.Append(1, []byte("a record")))
		rulestest.Must(0, errors.Join(log.Sync(), log.Close()))
		return log.HadRing
	}
	if run(); !run() {
		t.Error("a ring with a record goes unnoticed")
	}
	for _, zeros := range []int{0, 4096} {
		if rulestest.Must(0, os.WriteFile(filepath.Join(dir, wal.RingName), make([]byte, zeros), 0o600)); run() {
			t.Errorf("%d zeros pass for a ring", zeros)
		}
	}
}
