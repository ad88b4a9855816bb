package api

import (
	"encoding/hex"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// The fake's policy trusts any claims, as that of a network which has since voted so.
func TestWhatWasReportedIsRememberedWhateverIsTrustedNow(t *testing.T) {
	f, node := servedFake(t)
	item := rulestest.ItemOf(evidence.Claim, 1)
	f.local.Past.Note(remember.AsReported(item), time.Now().Add(-time.Hour))
	got := rulestest.Must(node.Lookup(t.Context(), hex.EncodeToString(item.Fingerprint()), "claim"))
	if got.Remembered == nil || !got.Remembered.Reported {
		t.Errorf("it is remembered as %+v", got.Remembered)
	}
}
