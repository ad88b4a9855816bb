package mark

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/node/disk"
)

func TestOnlyAnExactMarkWaitsForASlowSync(t *testing.T) {
	t.Setenv(disk.MemoDirVariable, t.TempDir())
	const notes, slow = 30, 2 * time.Second
	for exact, want := range map[bool]time.Duration{false: 0, true: notes * slow} {
		synctest.Test(t, func(t *testing.T) {
			syncs, waited := 0, time.Duration(0)
			k := Keeper{Dir: t.TempDir(), Exact: exact, sync: func(*os.File) error {
				time.Sleep(slow)
				syncs++
				return nil
			}}
			var err error
			for range notes {
				time.Sleep(slow)
				began := time.Now()
				err = errors.Join(err, k.Note(map[uint64]int64{5: 100}, 6))
				waited += time.Since(began)
			}
			if err := errors.Join(err, k.Close()); err != nil || waited != want || syncs < int(notes*slow/syncEvery) {
				t.Errorf("exact: %v; it waited for %v, and made %d syncs (%v)", exact, waited, syncs, err)
			}
		})
	}
}
