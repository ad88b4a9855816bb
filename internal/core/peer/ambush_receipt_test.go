package peer_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// A liar keeps an honest holder's report in every member's queue, as a retry of its own.
func TestRetriesInAnothersNameKeepNoReceiptBack(t *testing.T) {
	const liar = 6
	a := newAmbush(t, seven, liar)
	holder := a.honest[0]
	// The liar learns of a report from its first path, and outruns it on the others.
	retries := wire.Message{Kind: wire.Retries, Period: seven.Period(1), Body: seven.ReportAt(itemOf(1), holder.id, a.wall).Pack(nil)}
	check(t, a.observe(holder, itemOf(1)))
	a.hears = func(_, _ roster.ID, m wire.Message) bool { return m.Routed }
	a.acts = func() {
		for _, n := range a.honest {
			a.inject(liar, n.id, retries.Along(a.seatOf(n.id), liar, n.id))
		}
	}
	if !a.within(time.Minute, func() bool { return a.saved(holder, 1) }) {
		t.Error("after an epoch the report is not saved")
	}
}
