package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Promise 2 as the brief words it: "whatever the bad peers send". The liars run the honest program, on claims that they
// make up or on mail that they have sent to themselves. No protocol can tell them from as many honest holders.
func TestLiarsCannotListWhatHardlyAnyHonestPeerHolds(t *testing.T) {
	for name, scheme := range map[string]evidence.Scheme{"claim": evidence.Claim, "stamp": evidence.Stamp} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, "P8", `liars and no honest peer hold the item`) {
				return
			}
			a := newArena(t, 16, 20*time.Second)
			item, liars := a.item(scheme), a.liars[:a.Roster.Sizes.Threshold()]
			a.deliver(item, liars...)
			a.run(10 * time.Second)
			if got := a.verdicts(item, a.honest...); a.certifiedAt(item, a.honest...) > 0 {
				t.Errorf("%d liars and no honest peer hold the item, and the honest peers say %v", len(liars), got)
			}
		})
	}
}
