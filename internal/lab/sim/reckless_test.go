package sim

import (
	"fmt"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// The soak keeps away from two kinds of network in which a third of liars win by luck. `init` refuses their sizes.

// These seeds broke promise 1 when the soak gave each peer 20 links, whatever the share of liars.
func TestSeedsWithTooFewLinks(t *testing.T) {
	if testing.Short() {
		t.Skip("the seeds take about a minute")
	}
	t.Parallel()
	for _, seed := range []uint64{20039, 20896, 21325, 21368, 21747, 22845, 23017, 24573, 25668, 27776, 28025, 28445} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := workload.Random(seed)
			w.Header.CustomSizes["links"] = 20
			h, err := runSeeded(t.Context(), w, seed)
			needNoViolation(t, h, err)
		})
	}
}

// These are the first five seeds with two juries. Liars hold no jury in them.
func TestSeedsWithTwoJuriesAndAThirdOfLiars(t *testing.T) {
	if testing.Short() {
		t.Skip("the seeds take about a minute")
	}
	t.Parallel()
	for seed, found := uint64(1), 0; found < 5; seed++ {
		w := workload.Reckless(seed)
		if w.Header.CustomSizes["juries"] != 2 {
			continue
		}
		found++
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, err := runSeeded(t.Context(), w, seed)
			needNoViolation(t, h, err)
		})
	}
}

// In epoch 3 liars have 11 of a jury's 18 seats.
func TestLiarsWhoHoldASmallJuryListNothingFalse(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes long under the race detector")
	}
	t.Parallel()
	if knownbug.Open(t, "N33", `H \+ B = 0`) {
		return
	}
	const seed = 370
	h, err := runSeeded(t.Context(), workload.Reckless(seed), seed)
	needNoViolation(t, h, err)
}
