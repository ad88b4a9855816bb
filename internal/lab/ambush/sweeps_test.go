package ambush

import (
	"testing"
)

// A real reporter among 1,000 peers has its mail of one epoch saved, and then has no more. All that it sent in that epoch is lost to the
// honest members, so their sums differ. Every third peer lies, and says so too on each way that it is on. The rounds must name every report to an honest member.
func TestRoundsReachAllOfARelaysReportsThoughLiarsSayThatEverySumDiffers(t *testing.T) {
	for name, perSecond := range map[string]int{"the planned mail": 14, "ten times that": 140, "fifty times": 700} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if unnamed, all := unnamedByRounds(perSecond); unnamed > 0 {
				t.Errorf("of %d saved reports, %d were never named to an honest member", all, unnamed)
			}
		})
	}
}
