package member_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// The index's own order follows a secret of the process. If batches followed that, no seed with a restart would replay.
func TestARestartedMemberBatchesItsOldestLeftoversFirst(t *testing.T) {
	const holder = 1
	l := newLarder()
	items := l.fresh(params.TickReports/2, 0)
	l.hold(items, holder)
	l.Start()
	if err := l.Disk.Replay(l.m.Replay); err != nil {
		t.Fatal(err)
	}
	batched := 0
	for _, m := range l.tickWith(0).Messages {
		if m.Kind != wire.Batch || m.To != seats[1] {
			continue
		}
		for _, r := range rulestest.Must(evidence.Unpack(m.Body)) {
			if batched++; !slices.Contains(items[:params.TickReports/4], r.Item) {
				t.Fatalf("its first batches have report %d of %d", slices.Index(items, r.Item), len(items))
			}
		}
	}
	if batched == 0 {
		t.Error("it batched nothing")
	}
}
