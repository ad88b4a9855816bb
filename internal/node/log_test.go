package node

import (
	"context"
	"os"
	"testing"
	"testing/synctest"

	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestNoLogIsDeletedBeforeItsListingsAreSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, saved := t.TempDir(), make(chan bool)
		l := newPeerLog(rulestest.Must(wal.Open(wal.OS(dir), [32]byte{})))
		defer l.Close()
		rulestest.Must(l.Replay(nil))
		rulestest.Must(l.Append(1, []byte("an update")))
		if err := l.Sync(); err != nil {
			t.Fatal(err)
		}
		files := func() int {
			synctest.Wait()
			return len(rulestest.Must(os.ReadDir(dir)))
		}
		go l.sweep(t.Context(), func(context.Context) bool { return <-saved })
		before := files()
		if _ = l.Drop(2); files() != before {
			t.Fatal("it has deleted a file")
		}
		if saved <- true; files() >= before {
			t.Error("it keeps the file")
		}
	})
}
