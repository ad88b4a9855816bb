package member_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// Three liars each have four times as many strays as the honest holder, who has more than a quarter of what the member can pass on in the time.
func TestAFloodOfStraysLeavesAHolderItsShareOfTheFullRate(t *testing.T) {
	const honest, seconds = 1, 30
	l, strays := newLarder(), []int{honest: 1000, 4000, 4000, 4000}
	for holder, n := range strays {
		for items := range slices.Chunk(l.fresh(n, 1), rules.MaxBatchReports/2) {
			var pledged []evidence.Report
			for _, item := range items {
				r := network.Report(item, roster.ID(holder), l.Now.Epoch)
				pledged = append(pledged, r, r)
			}
			b := rulestest.Must(rules.NewBatch(pledged))
			l.m.TakeBatch(l.Now, seats[1], l.Now.Epoch, b, roletest.Verified(b.Reports))
		}
	}
	all, its := 0, 0
	for range seconds * time.Second / params.Tick {
		l.Now.Mono += params.Tick
		for _, m := range l.m.Tick(l.Now, l.heard).Messages {
			if m.Kind != wire.Copies {
				continue
			}
			for _, r := range rulestest.Must(evidence.Unpack(m.Body)) {
				if all++; r.Holder == honest {
					its++
				}
			}
		}
	}
	rate := int(8 * float64(network.Roster.Sizes.PlannedMail) * network.Rate())
	if all < rate*seconds || all > rate*(seconds+3) || its < all/4 {
		t.Errorf("in %d s it passed on %d, and %d were the honest holder's; want %d a second, and a quarter", seconds, all, its, rate)
	}
}
