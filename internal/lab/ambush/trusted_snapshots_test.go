package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// bootSnapshots boots six of seven from snapshots that lack a listing. The other stays away.
func bootSnapshots(t *testing.T, trustDisks bool) {
	w := newTown(t, 7, time.Minute)
	w.trustDisks = trustDisks
	all, lost := w.Roster.IDs(), w.item(evidence.Stamp)
	w.run(5 * time.Second)
	snapshots := w.backUp(all[1:])
	w.deliver(lost, all...)
	w.wantShown(all, lost)
	w.kill(all...)
	for _, id := range all[1:] {
		w.peers[id].log, w.peers[id].rebooted = snapshots[id], true
		delete(w.backups, snapshots[id]) // Its mark was rolled back with it.
	}
	w.restart(all[1:]...)
	if w.within(30*time.Second, func() bool { return w.someSay("not_popular", lost, all[1:]) }) {
		t.Error("members deny an item that all had shown")
	}
}

func TestSnapshotsDenyNoListingByDefault(t *testing.T) { bootSnapshots(t, false) }

func TestSnapshotsDenyNoListingThoughDisksAreTrusted(t *testing.T) {
	if !knownbug.Open(t, "K309", `^members deny an item that all had shown`) {
		bootSnapshots(t, true)
	}
}
