package sim

import (
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
)

func TestTheSeedWithWipesDuringARecount(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes long under the race detector")
	}
	t.Parallel()
	if knownbug.Open(t, "Y110", `was not in the list of peer`) {
		return
	}
	h, err := RunSeed(t.Context(), 4010429)
	needNoViolation(t, h, err)
}
