package node

import (
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/program/aside"
)

// stallingLog is a file whose writes wait while stalled is locked.
type stallingLog struct {
	stalled sync.Mutex
	text    strings.Builder
}

func (l *stallingLog) Write(line []byte) (int, error) {
	l.stalled.Lock()
	defer l.stalled.Unlock()
	return l.text.Write(line)
}

// L70. A node logs each new epoch.
func TestANodeStaysCurrentWhileItsLogLinesCannotBeWritten(t *testing.T) {
	t.Parallel()
	var log stallingLog
	tr := newTrial(t, 4*time.Second, 0)
	tr.startWith(0, Options{Log: slog.New(slog.NewTextHandler(aside.New(&log, func(int) {}), nil))})
	tr.start(1, 2, 3, 4)
	tr.awaitReady(0)
	log.stalled.Lock()
	defer log.stalled.Unlock()
	later := tr.Genesis.EpochAt(time.Now()) + 2
	tr.until("a later epoch", func() bool {
		item, err := tr.client(0).Lookup(t.Context(), trialPrint, "")
		return err == nil && !item.Stale && item.Epoch >= later
	})
}
