package e2e

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/client"
)

func TestAFullDiskStopsReceipts(t *testing.T) {
	t.Parallel()
	n := start(t, usualEpoch)
	// The other three are one short of a majority, so a single false receipt would show.
	full := []int{3, 4, 5, 6}
	n.each(func(i int) error { return unix.Prlimit(n.node(i).PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil) }, full...)

	m := newMessage("no room")
	epoch := n.deliver(m, client.WaitDisk, 0)
	state := func() string {
		report, err := n.client(0).Report(t.Context(), m.fingerprint, "", epoch)
		if err != nil && codeOf(err) != http.StatusNotFound {
			t.Fatal(err)
		}
		return report.State
	}
	// Once the healthy members have the report, the others have been offered it too.
	n.awaitTally(1, m, epoch, 1, func(got client.Tally) bool { return len(got.Holders) == 1 })
	for end := time.Now().Add(usualEpoch); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if state() == client.Saved {
			t.Fatal("the report was saved, though most of its committee cannot write")
		}
	}
	for _, i := range full {
		_, err := n.client(i).Observe(t.Context(), n.stamped(i, newMessage("refused")), client.WaitDisk)
		if status, _ := n.client(i).Status(t.Context()); codeOf(err) != http.StatusInsufficientStorage || status.DiskError == "" {
			t.Errorf("node %d: observing gave %v, and its disk_error is %q", i, err, status.DiskError)
		}
	}

	n.each(n.Restart, full...)
	for i := range peers {
		n.current(i)
	}
	n.deliver(newMessage("room again"), client.WaitSaved, 0, 6)
}
