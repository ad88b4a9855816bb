package roster_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
)

func TestAWindowFitsAnyNumberOfMembers(t *testing.T) {
	for _, tc := range []struct {
		peers, dailyMail int
		longest          string
	}{{7, 0, "7d"}, {1500, 0, "7d"}, {400_000, 0, "7d"}, {1000, 14 * 86400, "4h"}} {
		sizes := roster.DefaultSizes(tc.peers, 0, 0)
		sizes.Window = roster.Window{Seconds: 7 * 86400, DailyMail: tc.dailyMail}
		longest, err := roster.FormatWindow(sizes.LongestWindow(tc.peers)), sizes.CheckWindow(tc.peers)
		if longest != tc.longest || (err == nil) != (longest == "7d") {
			t.Errorf("%+v: the longest is %s, and a week gives %v", tc, longest, err)
		}
	}
}
