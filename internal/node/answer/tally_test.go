package answer

import (
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func TestAStaleTallyHasHoldersButNoCount(t *testing.T) {
	for _, stale := range []bool{false, true} {
		got := Tally(client.Standing{Stale: stale}, peer.Tally{Majority: true, Count: 1, Reports: []evidence.Report{{Holder: 7}}})
		if got.Stale != stale || (got.Count == nil) != stale || len(got.Holders) != 1 {
			t.Errorf("%+v", got)
		}
	}
}
