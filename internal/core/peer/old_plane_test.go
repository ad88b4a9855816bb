//go:build !streams

package peer_test

import (
	"bytes"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// countingPlane names the folder of the transcripts that show this plane's messages.
const countingPlane = "old"

// firstTry returns the message that asks for receipts for some packed reports.
func firstTry(period wire.Period, reports []byte) wire.Message {
	return wire.Message{Kind: wire.Reports, Period: period, Body: reports}
}

// A liar tells each member that its mates lack a report, again and again. The copies go on the links that its batches need.
func TestCopiesKeepNoBatchBack(t *testing.T) {
	const liar = 6
	a := newAmbush(t, seven, liar, 5)
	for _, n := range a.honest {
		check(t, a.observe(n, itemOf(2)))
	}
	a.hears = func(_, _ roster.ID, m wire.Message) bool { return m.Kind == wire.Batch || m.Routed }
	a.acts = func() {
		for i, holder := range a.honest {
			own, _ := holder.Report(itemOf(2), 1)
			terms := bytes.Repeat(rules.AppendTerm(nil, rules.SumTerm(own.Report)), rules.MaxBatchReports)
			missing := wire.Message{Kind: wire.Missing, Period: seven.Period(1), Body: rules.Missing{Terms: terms}.Pack()}
			for k := range 2 {
				mate := a.honest[(i+1+k)%len(a.honest)]
				a.inject(liar, holder.id, missing.Along(a.seatOf(mate.id), liar, holder.id))
			}
		}
	}
	a.pass(30 * time.Second)
	check(t, a.observe(a.honest[0], itemOf(1)))
	if !a.within(params.BatchEvery(rulestest.Epoch)+time.Second, func() bool { return a.saved(a.honest[0], 1) }) {
		t.Error("the report is not saved by the first batch")
	}
}
