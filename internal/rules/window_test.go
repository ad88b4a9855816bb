package rules_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestOldReportsPayUnderSecondNames(t *testing.T) {
	v, item := rulestest.New(9, func(s *roster.Sizes) { s.Window.Seconds = 3600 }), rulestest.Item(1)
	for dates, want := range map[[4]uint64][]roster.ID{
		{9, 10, 9, 10}: {0, 1, 2, 3},
		{1, 8, 8, 10}:  {9, 10, 11, 3},
		{9, 1, 10, 1}:  {0, 10, 2, 12},
		{1, 8, 8, 8}:   {9, 10, 11, 12},
	} {
		proof := rules.Proof{Item: item, CountedIn: 10}
		for holder, dated := range dates {
			proof.Reports = append(proof.Reports, v.Report(item, roster.ID(holder), dated))
		}
		if got, err := v.Payers(proof), v.CheckProof(proof); !slices.Equal(got, want) || (err == nil) != (slices.Min(want) < 9) {
			t.Errorf("with the dates %v, %v pay, and the proof gives %v", dates, got, err)
		}
	}
}

// A window of three epochs becomes one of ten in epoch 20, and one of sixty in epoch 24.
func TestALongerWindowBringsBackNothingThatHadExpired(t *testing.T) {
	minutes := func(n int) func(*roster.Draft) { return func(d *roster.Draft) { d.Window.Seconds = 60 * n } }
	first := rulestest.New(9, func(s *roster.Sizes) { s.Window.Seconds = 180 })
	second := first.Next(20, minutes(10))
	chain := rulestest.Must(roster.NewChain(first.Genesis, first.Network, first.Roster, second.Roster))
	for v := second.Next(24, minutes(60)); v.Roster.Version < 2*roster.Kept; v = v.Next(v.Roster.FromEpoch + 1) {
		if err := chain.Add(rulestest.Must(chain.Rebuild(v.Roster.Difference(chain.Latest())))); err != nil {
			t.Fatal(err)
		}
		for dated, counts := range map[uint64]bool{16: false, 17: true} {
			if err := v.CheckCounted(v.Roster.FromEpoch, []evidence.Report{v.Report(rulestest.Item(1), 0, dated)}); (err == nil) != counts {
				t.Errorf("under version %d a report of epoch %d gives %v", v.Roster.Version, dated, err)
			}
		}
	}
}

func TestAWindowThatGrowsAsMembersLeaveBringsBackNothingThatHadExpired(t *testing.T) {
	first := rulestest.New(9, func(s *roster.Sizes) { s.Window = roster.Window{Seconds: 86400, DailyMail: 1_000_000} })
	const dated = 10
	expired := dated + first.Roster.WindowEpochs(first.Genesis.Epoch) + 1
	second := first.Next(expired+5, func(d *roster.Draft) { _, _ = d.Leave(7), d.Leave(8) })
	reports := []evidence.Report{first.Report(rulestest.Item(1), 0, dated)}
	if first.CheckCounted(expired, reports) == nil {
		t.Fatal("setting up: the report has not expired")
	}
	if second.CheckCounted(second.Roster.FromEpoch, reports) == nil {
		t.Error("the report had expired, and counts again")
	}
}

// After a vote for a longer window, members come and go more often than a version can name windows.
func TestAWindowThatShrinksAndGrowsOftenBringsBackNothingThatHadExpired(t *testing.T) {
	v := rulestest.New(9, func(s *roster.Sizes) { s.Window = roster.Window{Seconds: 180, DailyMail: 1_000_000} })
	v = v.Next(20, func(d *roster.Draft) { d.Window.Seconds = 86400 })
	for range 10 {
		last := v.Roster.Members()[8]
		v = v.Next(v.Roster.FromEpoch+1, func(d *roster.Draft) { _, _ = d.Leave(last.ID), d.Leave(last.ID-1) })
		v = v.Next(v.Roster.FromEpoch+1, func(d *roster.Draft) {
			for range 2 {
				key := sig.FromSeed([32]byte{byte(d.NextID)})
				d.Join(key.Public(), v.Version.Network.VoteKey(key), last.Address)
			}
		})
	}
	if first := v.Roster.FirstDate(v.Genesis.Epoch); first != 17 {
		t.Errorf("reports count from epoch %d, and all before 17 had expired", first)
	}
}
