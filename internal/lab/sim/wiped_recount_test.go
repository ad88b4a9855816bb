package sim

import "testing"

func TestTheSeedWithWipesDuringARecount(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes long under the race detector")
	}
	t.Parallel()
	h, err := RunSeed(t.Context(), 4010429)
	needNoViolation(t, h, err)
}
