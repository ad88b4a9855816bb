package roster_test

import (
	"slices"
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

func TestAVersionNamesJustTheKeysThatHaveLeft(t *testing.T) {
	first := rulestest.New(8, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	second := first.Next(10, func(d *roster.Draft) { d.LeaveAll(map[roster.ID]bool{2: true}) })
	third := second.Next(20, func(d *roster.Draft) { _ = d.Rekey(3, sig.PublicKey{1}, sig.VoteKey{1}) })
	want := []roster.FormerKey{{ID: 2, Key: first.Key(2).Public(), Until: 10}, {ID: 3, Key: first.Key(3).Public()}}
	travelled := rulestest.Must(second.Roster.Apply(third.Roster.Difference(second.Roster)))
	if !slices.Equal(travelled.Former, want) || travelled.Digest() != third.Roster.Digest() {
		t.Fatalf("the former keys are %v, want %v", travelled.Former, want)
	}
	planted := third.Roster.Amend()
	planted.Former = append(want, roster.FormerKey{ID: 4, Key: sig.PublicKey{2}})
	chain := rulestest.Must(roster.NewChain(first.Genesis, first.Network, first.Roster, second.Roster))
	if err := chain.Review(rulestest.Must(planted.Roster()), 11); err == nil || !strings.Contains(err.Error(), "former keys") {
		t.Errorf("a key that nobody ever had gives %v", err)
	}
	if err := chain.Add(travelled); err != nil {
		t.Error(err)
	}
}
