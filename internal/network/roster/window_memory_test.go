//go:build !streams

package roster_test

import (
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestAWindowMustFit(t *testing.T) {
	const week = 7 * 24 * 3600
	for _, tc := range []struct {
		peers, dailyMail int
		longest, refusal string
	}{
		{7, 0, "7d", ""},
		{1000, 0, "2d", "choose 2d or less"},
		{7, 14 * 86400, "1h", "a member would need 72352 MiB for it, and has 768"},
		{2000, 0, "0s", "its counts rest on a sample"},
	} {
		sizes := roster.DefaultSizes(tc.peers, 0, 0)
		sizes.Window.DailyMail = tc.dailyMail
		if got := roster.FormatWindow(sizes.LongestWindow(tc.peers)); got != tc.longest {
			t.Errorf("%+v: the longest is %s", tc, got)
		}
		_, err := roster.Choices{Window: sizes.Window}.Override("window", week).Sizes(tc.peers)
		if (err == nil) != (tc.refusal == "") || err != nil && !strings.Contains(err.Error(), tc.refusal) {
			t.Errorf("%+v: a week gives %v", tc, err)
		}
	}
}

func TestANetworkThatOutgrowsItsWindowHasAShorterOne(t *testing.T) {
	first := rulestest.New(7, func(s *roster.Sizes) { s.Window = roster.Window{Seconds: 24 * 3600, DailyMail: 80_000} })
	grown := first.Next(9, func(d *roster.Draft) { d.Join(sig.PublicKey{1}, sig.VoteKey{1}, "new.invalid:1") })
	again := grown.Next(19, func(d *roster.Draft) { d.LeaveAll(map[roster.ID]bool{2: true}) })
	for i, hours := range []uint64{24, 23, 24} {
		if r := []*roster.Roster{first.Roster, grown.Roster, again.Roster}[i]; r.WindowEpochs(time.Hour) != hours {
			t.Errorf("version %d has a window of %d hours, want %d", r.Version, r.WindowEpochs(time.Hour), hours)
		}
	}
}
