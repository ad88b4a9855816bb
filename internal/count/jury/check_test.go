package jury

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The odds are drawn here, not worked out as checks does.
func TestACountOverAQuarterTooHighSeldomPassesAJuror(t *testing.T) {
	const threshold, tries = 4, 20_000
	random := rand.New(rand.NewPCG(1, 1))
	for _, reports := range []int{4, 5, 6, 9, 10, 14, 19, 24, 49, 100, 499} {
		sound, n := reports, checks(reports, threshold)
		for 4*reports <= 5*sound {
			sound--
		}
		passed := 0
		for range tries {
			if slices.Max(random.Perm(reports)[:n]) < sound {
				passed++
			}
		}
		if n < threshold || n > 24 || passed > 1.3*overlooked*tries {
			t.Errorf("checking %d of %d reports, of which %d are true, passed %d times in %d", n, reports, sound, passed, tries)
		}
	}
}
