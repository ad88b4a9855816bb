package rules_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// In each case peer 1 leaves in epoch 20, peer 2 replaces its key then, and two more versions follow. The window is 60 epochs.
func TestWhatCountsOverAWindow(t *testing.T) {
	hour := func(s *roster.Sizes) { s.Window.Seconds = 3600 }
	trusting, distrustful := rulestest.New(9, hour), rulestest.NewDistrustful(sigtest.Backend{}, 9, hour)
	for _, tc := range []struct {
		name           string
		network        *rulestest.Network
		scheme         evidence.Scheme
		holder         roster.ID
		dated          uint64
		counts, proves bool
	}{
		{"the window's first epoch", trusting, evidence.Stamp, 0, 10, true, true},
		{"the one before", trusting, evidence.Stamp, 0, 9, false, false},
		{"the one after its last", trusting, evidence.Stamp, 0, 71, false, false},
		{"a leaver's stamp", trusting, evidence.Stamp, 1, 19, true, true},
		{"one from before it may have known that it had left", trusting, evidence.Stamp, 1, 20, true, true},
		{"a leaver's claim", trusting, evidence.Claim, 1, 19, true, true},
		{"a claim under a replaced key", trusting, evidence.Claim, 2, 19, true, true},
		{"one from after that", trusting, evidence.Claim, 2, 20, false, false},
		{"a member's claim, where there is a bar", distrustful, evidence.Claim, 0, 19, true, true},
		{"a leaver's there", distrustful, evidence.Claim, 1, 19, true, false},
		{"a replaced key's there", distrustful, evidence.Claim, 2, 19, true, false},
	} {
		v := tc.network.Next(20, func(d *roster.Draft) {
			d.LeaveAll(map[roster.ID]bool{1: true})
			_ = d.Rekey(2, sig.PublicKey{1}, sig.VoteKey{1})
		}).Next(40).Next(60)
		item := rulestest.ItemOf(tc.scheme, 1)
		proof := rules.Proof{Item: item, CountedIn: 70, Reports: []evidence.Report{
			v.Report(item, tc.holder, tc.dated), v.Report(item, 3, 30), v.Report(item, 4, 50), v.Report(item, 5, 70),
		}}
		counts, proves := v.CheckCounted(70, proof.Reports) == nil, v.VerifyProofs(proof)[0].Valid()
		if heard := v.Hears(v.SigningOf(proof.Reports[0]), 70); counts != tc.counts || proves != tc.proves || counts && heard != proves {
			t.Errorf("%s: counts %v, proves %v, is heard %v", tc.name, counts, proves, heard)
		}
	}
}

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

// The window is 60 epochs, and the proof's other reports are of epoch 20.
func TestARenewalMakesAProofFreshAndCountsNothing(t *testing.T) {
	v := rulestest.New(9, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	for _, tc := range []struct {
		name           string
		dated, renewed uint64
		signer         roster.ID
		forged, proves bool
	}{
		{"a late report", 20, 70, 0, false, true},
		{"renewed in the epoch before", 20, 69, 0, false, true},
		{"a renewal that is old itself", 20, 68, 0, false, false},
		{"one from the future", 20, 71, 0, false, false},
		{"another's signature", 20, 70, 1, false, false},
		{"a forged original", 20, 70, 0, true, false},
		{"the last that lasts as long as its renewal", 11, 70, 0, false, true},
		{"one that would outlast the window", 10, 70, 0, false, false},
		{"one that is still fresh", 69, 70, 0, false, false},
	} {
		for _, scheme := range []evidence.Scheme{evidence.Stamp, evidence.Claim} {
			item := rulestest.ItemOf(scheme, 1)
			late := v.Report(item, 0, tc.dated)
			if tc.forged {
				late.Evidence[evidence.Bytes-1] ^= 1
			}
			renewed := late.Renew(v.Version.Network, v.Key(tc.signer), v.Genesis.StartOf(tc.renewed))
			sent := rules.Proof{Item: item, CountedIn: 70, Reports: []evidence.Report{renewed, v.Report(item, 3, 20), v.Report(item, 4, 20), v.Report(item, 5, 20)}}
			proof, err := v.ReadProof(v.Message(sent, 70))
			if proves := err == nil && v.VerifyProofs(proof)[0].Valid(); proves != tc.proves {
				t.Errorf("%s, of a %v: proves %v", tc.name, scheme, proves)
			} else if proves && (!slices.Equal(v.Payers(proof), []roster.ID{0, 12, 13, 14}) || !proof.Reports[0].Original().Equal(late)) {
				t.Errorf("%s: %v pay, or the original has changed", tc.name, v.Payers(proof))
			}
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
