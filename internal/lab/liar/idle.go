package liar

// This file is the work that a liar spares its core, to leave a shared machine to the honest. No honest peer gets an easier time by it.

import (
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// deniesGaps says whether the liar tells every holder that it lacks nothing. Its core then need not be able to tell.
func (l *Liar) deniesGaps() bool { return l.Does(trace.Drop) || len(l.plan.buried) > 0 }

// concernsPlan says whether any attack may want something of a message of reports. Under a siege few do, and unpacking the rest is dear.
func (l *Liar) concernsPlan(m wire.Message) bool {
	if l.plan.readsReports {
		return true
	}
	for in := wire.NewReader(m.Body); in.More(); in.Bytes(evidence.Bytes) {
		item := in.Sized()
		if in.Peer(); len(item) == 0 || evidence.Scheme(item[0]) != evidence.Stamp || l.plan.buried[evidence.Item(item)] {
			return true
		}
	}
	return false
}
