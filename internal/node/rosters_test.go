package node

import (
	"errors"
	"net/http"
	"os"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/home"
)

// "A crash loses nothing that it had said was on disk" (docs/running.md). Here one write of a roster
// fails, as on a disk that is full for a moment. The fault is mended long before the delivery.
func TestReportsSurviveARestartAfterARosterCouldNotBeWritten(t *testing.T) {
	tr := newTrial(t, 3*time.Second, 0)
	tr.start(0, 1, 2, 3, 4)
	tr.awaitReady(0, 1, 2, 3, 4)

	blocked := home.RosterPath(home.NodeDir(tr.dir, 0), 2)
	tr.must(os.Mkdir(blocked, 0o700))
	next, err := tr.Next(tr.Roster, tr.Genesis.EpochAt(time.Now())+4)
	tr.must(err)
	_, err = tr.client(1).AddRoster(t.Context(), next.Encode())
	tr.must(err)
	tr.until("node 0 to have version 2", func() bool { _, err := tr.client(0).Roster(t.Context(), 2); return err == nil })
	time.Sleep(500 * time.Millisecond)
	tr.must(os.Remove(blocked))
	inTime := tr.Genesis.EpochAt(time.Now()) < next.FromEpoch-1

	tr.awaitEpoch(next.FromEpoch)
	taken, err := tr.observe(client.WaitSaved, time.Minute)
	refusal, refused := errors.AsType[*client.Error](err)
	if !inTime && refused && (refusal.Code == http.StatusInsufficientStorage || refusal.Code == http.StatusServiceUnavailable) {
		t.Logf("it promised nothing: %v", err)
		return
	}
	if err != nil || taken.State != client.Saved {
		t.Fatalf("it must save the report: %+v, %v", taken, err)
	}

	tr.stop(0)
	tr.start(0)
	tr.awaitReady(0)
	if _, err := tr.client(0).Report(t.Context(), trialPrint, "", taken.ReportEpoch); err != nil {
		t.Errorf("after a restart, the report that was on disk and saved: %v", err)
	}
}

func TestNothingIsOnDiskUnderARosterThatIsNot(t *testing.T) {
	tr := newTrial(t, 3*time.Second, 0)
	tr.start(0, 1, 2, 3, 4)
	tr.awaitReady(0, 1, 2, 3, 4)
	tr.must(os.Mkdir(home.RosterPath(home.NodeDir(tr.dir, 0), 2), 0o700))
	next, err := tr.Next(tr.Roster, tr.Genesis.EpochAt(time.Now())+4)
	tr.must(err)
	_, err = tr.client(1).AddRoster(t.Context(), next.Encode())
	tr.must(err)
	tr.until("node 0 to have version 2", func() bool { _, err := tr.client(0).Roster(t.Context(), 2); return err == nil })
	if _, err := tr.observe(client.WaitDisk, time.Minute); err != nil && tr.Genesis.EpochAt(time.Now()) < next.FromEpoch-1 {
		t.Errorf("while version 1 is in force: %v", err)
	}

	tr.awaitEpoch(next.FromEpoch)
	_, err = tr.observe(client.WaitDisk, time.Minute)
	if refusal, refused := errors.AsType[*client.Error](err); !refused || refusal.Code != http.StatusInsufficientStorage {
		t.Errorf("under a version that it could never write: %v", err)
	}
}

// No record names a version before it takes effect, so no sync asks for it.
func TestARosterThatCouldNotBeWrittenIsTriedAgain(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, 0)
	dir := home.NodeDir(tr.dir, 0)
	tr.start(0)
	tr.until("the API", func() bool { _, err := tr.client(0).Roster(t.Context(), 1); return err == nil })
	tr.must(os.Mkdir(home.RosterPath(dir, 2), 0o700))
	next, err := tr.Next(tr.Roster, 10)
	tr.must(err)
	if _, err := tr.client(0).AddRoster(t.Context(), next.Encode()); err == nil {
		t.Error("it confirmed a version that is not on its disk")
	}
	time.Sleep(500 * time.Millisecond) // Its next tick tries too.
	tr.must(os.Remove(home.RosterPath(dir, 2)))
	tr.until("version 2 to be on disk", func() bool {
		_, chain, err := home.ReadChain(dir)
		return err == nil && chain.Latest().Version == 2
	})
}
