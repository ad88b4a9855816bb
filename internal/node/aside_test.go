package node

import (
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"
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
	tr.startWith(0, Options{Log: slog.New(slog.NewTextHandler(&log, nil))})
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

func TestLinesThatWaitAreFewAndKeepTheirOrder(t *testing.T) {
	var file stallingLog
	log, finish := logAside(slog.New(slog.NewTextHandler(&file, nil)))
	file.stalled.Lock()
	log.Info("first")
	for range 2 * maxLinesAside {
		log.Info("later")
	}
	file.stalled.Unlock()
	finish()
	lines := strings.Split(strings.TrimSpace(file.text.String()), "\n")
	if len(lines) != maxLinesAside || !strings.HasSuffix(lines[0], "first") {
		t.Errorf("%d lines were written, beginning with %q", len(lines), lines[0])
	}
}
