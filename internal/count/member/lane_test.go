package member

import (
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/excerpt"
	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/network/genesis"
)

// A relay sends all that it has for a committee down one lane, and may have to send each report in every epoch that holds it.
func TestALaneChargesReportsByTheirSize(t *testing.T) {
	w := counttest.New(t, 1000, func(g *genesis.Genesis) { g.Schemes = []string{"dkim", "claim"} })
	mean := quota.MeanPerSecond * w.Genesis.Epoch.Seconds() * float64(w.Genesis.Hold) / float64(w.Layout.Committees())
	taken := func(evidenceBytes int) (reports int) {
		m, r := New(w.View(0), true), evidence.Report{Item: counttest.NewMailing(1).Item, Evidence: make([]byte, evidenceBytes)}
		for m.quota.Charge(r.Holder, m.charge(r)) {
			reports++
		}
		return reports
	}
	const signedWith4096Bits = 1330
	claims, long, longest := taken(evidence.SignedBytes), taken(signedWith4096Bits), taken(evidence.SignedBytes+excerpt.MaxBytes)
	if float64(claims) < 75*mean || float64(long) < 30*mean || longest > claims/3 {
		t.Errorf("a mean relay has %.0f; a lane takes %d claims, %d long copies and %d of the longest", mean, claims, long, longest)
	}
}
