package node

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/wal"
)

// stallingDisk is a real one whose syncs wait while stalled is locked.
type stallingDisk struct {
	wal.FS
	stalled *sync.RWMutex
}

type stallingFile struct {
	wal.File
	stalled *sync.RWMutex
}

func (d stallingDisk) Open(name string) (wal.File, error) {
	f, err := d.FS.Open(name)
	return stallingFile{f, d.stalled}, err
}

func (f stallingFile) Sync() error {
	f.stalled.RLock()
	defer f.stalled.RUnlock()
	return f.File.Sync()
}

// With ?wait=saved the answer comes "when a majority of each committee has given receipts, or after 30 s" (docs/api.md).
func TestWaitSavedAnswersInTimeWhileTheDiskHangs(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, 0)
	var stalled sync.RWMutex
	tr.startWith(0, Options{Disk: func(dir string) wal.FS { return stallingDisk{wal.OS(dir), &stalled} }})
	tr.start(1, 2, 3, 4)
	tr.awaitReady(0)
	stalled.Lock()
	defer stalled.Unlock()
	taken, err := tr.observe(client.WaitSaved, 40*time.Second)
	if refusal, refused := errors.AsType[*client.Error](err); !refused || refusal.Code != http.StatusTooManyRequests {
		t.Errorf("it must refuse within 40 s what is not on disk: %+v, %v", taken, err)
	}
	if status, err := tr.client(0).Status(t.Context()); err != nil || status.Cause == nil || status.Cause.Topic != "disk" {
		t.Errorf("the cause that it gives is %+v, %v", status.Cause, err)
	}
	if tr.client(0).Ready(t.Context()) == nil {
		t.Error("it is ready")
	}
}

// undeletingDisk is a real one whose removals wait until relief is closed.
type undeletingDisk struct {
	wal.FS
	began  func()
	relief chan struct{}
}

func (d undeletingDisk) Remove(name string) error {
	d.began()
	<-d.relief
	return d.FS.Remove(name)
}

func TestTicksGoOnWhileAnOldFileIsBeingDeleted(t *testing.T) {
	tr := newTrial(t, 3*time.Second, 0)
	var began atomic.Bool
	relief := make(chan struct{})
	defer close(relief)
	tr.startWith(0, Options{Disk: func(dir string) wal.FS { return undeletingDisk{wal.OS(dir), func() { began.Store(true) }, relief} }})
	tr.start(1, 2, 3, 4)
	tr.awaitReady(0)
	tr.awaitEpoch(4)
	tr.until("a deletion", began.Load)
	ticks := func() uint64 {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		status, err := tr.client(0).Status(ctx)
		tr.must(err)
		return status.Counters["ticks"]
	}
	before := ticks()
	tr.until("more ticks", func() bool { return ticks() > before+10 })
}

func TestMailThatComesBeforeTheLogIsReadIsTaken(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, 0)
	opening, sent := make(chan struct{}), make(chan struct{})
	release := sync.OnceFunc(func() { close(sent) })
	defer release()
	tr.startWith(0, Options{Disk: func(dir string) wal.FS { close(opening); <-sent; return wal.OS(dir) }})
	<-opening
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { release() }})
	fingerprint := strings.Repeat("ab", 32)
	_, err := tr.client(0).Observe(ctx, []client.Observation{{Fingerprint: fingerprint}}, client.WaitDisk)
	if refusal, refused := errors.AsType[*client.Error](err); !refused || refusal.Code != http.StatusServiceUnavailable {
		t.Fatalf("a node that is alone should answer that it has no epoch: %v", err)
	}
	tr.start(1, 2, 3, 4)
	tr.until("the report to be saved", func() bool {
		report, _ := tr.client(0).Report(t.Context(), fingerprint, "", 0)
		return report.State == client.Saved
	})
}
