package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Liars ask about 196,608 reports, which is many times what may wait for a seal.
func TestManyLiarsRequestsKeepNoHonestOneFromItsReceipt(t *testing.T) {
	w := start(t)
	carrier, member, holder := w.Layout.At(1, 1), w.Layout.At(0, 1), w.Layout.At(1, 3)
	for range 24 * 4096 / 128 {
		for _, liar := range []roster.ID{w.Layout.At(1, 0), w.Layout.At(1, 2)} {
			var claims []evidence.Report
			for range 128 {
				claims = append(claims, w.report(w.claimAt(0), liar))
			}
			w.say(liar, w.packed(scene.Retries, claims...).Along(1, liar, member), carrier)
		}
	}
	report := w.report(w.claimAt(0), holder)
	w.say(holder, w.packed(scene.Retries, report).Along(1, holder, member), carrier)
	receipts := w.Watch(scene.Receipts, scene.By(member), scene.To(holder))
	w.await("the honest holder's receipt", 5*time.Second, func() bool { return receipts.Count > 0 })
}
