package ambush

import (
	"testing"
	"time"
)

// A holder logs a report and crashes. It starts with a clock that is an hour fast, and that is put right after a second.
func TestAClockThatIsPutRightLosesNoReport(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"control": 0, "fast": time.Hour} {
		t.Run(name, func(t *testing.T) {
			const holder = 0
			w := newTown(t, 34, 20*time.Second)
			item := w.claimAt(0)
			w.deliver(item, holder)
			w.peers[holder].log.Sync()
			w.peers[holder].ahead = ahead
			w.restart(holder)
			w.run(time.Second)
			w.peers[holder].ahead = 0
			w.save(item, 1, 2, 3)
			w.wantListed(item, 4, 4)
			if r, _ := w.peers[holder].Report(item, 1); t.Failed() {
				t.Logf("the holder calls its report %q, and is sending %d; stale: %v", r.State, w.status(holder).PendingReports, w.stale(holder))
			}
		})
	}
}
