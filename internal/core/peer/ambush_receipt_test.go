package peer_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// A liar keeps an honest holder's report in every member's queue, as a retry of its own.
func TestRetriesInAnothersNameKeepNoReceiptBack(t *testing.T) {
	const liar = 6
	a := newAmbush(t, seven, liar)
	holder := a.honest[0]
	// The liar learns of a report from its first path, and outruns it on the others.
	retries := firstTry(seven.Period(1), seven.ReportAt(itemOf(1), holder.id, a.wall).Pack(nil))
	retries.Kind = wire.Ask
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

// A liar has each member carry true recounts to its mates, on the links that its batches need.
func TestCarriedRecountsKeepNoBatchBack(t *testing.T) {
	const liar = 6
	a := newAmbush(t, seven, liar, 5)
	recount := seven.Message(seven.Proof(itemOf(2), 7, 1), 1)
	a.hears = func(_, _ roster.ID, m wire.Message) bool { return m.Kind == wire.Level || m.Routed }
	a.acts = func() {
		for i, carrier := range a.honest {
			for k := range 30 {
				a.inject(liar, carrier.id, recount.Along(a.seatOf(carrier.id), liar, a.honest[(i+1+k%2)%len(a.honest)].id))
			}
		}
	}
	a.pass(30 * time.Second)
	check(t, a.observe(a.honest[0], itemOf(1)))
	if !a.within(params.BatchEvery(rulestest.Epoch)+time.Second, func() bool { return a.saved(a.honest[0], 1) }) {
		t.Error("the report is not saved by the first batch")
	}
}
