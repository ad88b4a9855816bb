package ambush

import (
	"testing"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Every copy is beyond its relay's allowance, and half of them wait behind a cut for six epochs, while liars keep the disks full.
func TestABusyRelaysCopyAwaitsThoseThatCameWithIt(t *testing.T) {
	w := withLittleDisk(t)
	w.fillDisks()
	item, holders := w.item(evidence.Claim), w.honest[:4]
	w.setApart(holders[:2]...)
	w.runInto(w.epoch()+1, 0)
	for _, relay := range holders {
		for _, other := range w.newClaims(300) {
			w.deliver(other, relay)
		}
	}
	w.deliver(item, holders...)
	w.runEpochs(6)
	w.setApart()
	w.wantListed(item, w.honest[7], len(holders))
}
