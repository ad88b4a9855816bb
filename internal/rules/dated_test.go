package rules_test

import (
	"math"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func sampleOfSix(s *roster.Sizes) { s.Sample = 6 }

var secondKey = sig.FromSeed([32]byte{1})

func rekey(id roster.ID) func(*roster.Draft) {
	return func(d *roster.Draft) { rulestest.Must(0, d.Rekey(id, secondKey.Public(), sig.VoteKey{1})) }
}

func claimBy(v *rulestest.Network, key *sig.PrivateKey, holder roster.ID, epoch uint64) evidence.Report {
	item := rulestest.ItemOf(evidence.Claim, 1)
	return evidence.Report{Item: item, Holder: holder, Evidence: v.NewClaim(key, item, holder, v.Genesis.StartOf(epoch))}
}

func TestAReportStaysTrueUnderLaterVersions(t *testing.T) {
	for _, first := range []*rulestest.Network{rulestest.New(9), rulestest.New(9, sixtyEpochs), rulestest.New(9, sampleOfSix)} {
		last := first.Next(20, swap(0, 1), rekey(2)).Next(400).Next(900)
		for _, scheme := range []evidence.Scheme{evidence.Stamp, evidence.Claim} {
			for holder := range roster.ID(3) {
				r := first.Report(rulestest.ItemOf(scheme, 1), holder, 3)
				if err := last.CheckEvidence(r); err != nil || last.CheckEvidence(rulestest.Forged(r)) == nil {
					t.Errorf("peer %d's %v: %v, or its forgery is true", holder, scheme, err)
				}
			}
		}
	}
}

// Peer 1 leaves in epoch 20, and peer 2 replaces its key then. The window is 60 epochs.
func TestWhatIsTrueAndWhatProves(t *testing.T) {
	first := rulestest.NewDistrustful(sigtest.Backend{}, 9, sixtyEpochs)
	v := first.Next(20, swap(0, 1), rekey(2)).Next(22)
	for _, tc := range []struct {
		name           string
		claim          evidence.Report
		countedIn      uint64
		isTrue, proves bool
	}{
		{"the window's first epoch", claimBy(v, v.Key(0), 0, 10), 70, true, true},
		{"the one before", claimBy(v, v.Key(0), 0, 9), 70, true, false},
		{"the one after its last", claimBy(v, v.Key(0), 0, 71), 70, true, false},
		{"a leaver's, while the bar allows for it", claimBy(v, v.Key(1), 1, 5), 32, true, true},
		{"a leaver's, after that", claimBy(v, v.Key(1), 1, 19), 33, true, false},
		{"from before it may have known that it had left", claimBy(v, v.Key(1), 1, 25), 32, true, true},
		{"that one, later", claimBy(v, v.Key(1), 1, 33), 33, true, false},
		{"from a window after it left", claimBy(v, v.Key(1), 1, 80), 80, false, false},
		{"a replaced key's, while the bar allows for it", claimBy(first, v.Key(2), 2, 19), 32, true, true},
		{"a replaced key's, after that", claimBy(first, v.Key(2), 2, 19), 33, true, false},
		{"from before it may have known of its new key", claimBy(first, v.Key(2), 2, 25), 32, true, true},
		{"that one, later", claimBy(first, v.Key(2), 2, 33), 33, true, false},
		{"from a window after it was replaced", claimBy(first, v.Key(2), 2, 80), 80, false, false},
		{"signed anew with the new key", claimBy(v, secondKey, 2, 19), 70, true, true},
		{"another's, signed with that", claimBy(v, secondKey, 0, 19), 70, false, false},
	} {
		proof := rules.Proof{Item: tc.claim.Item, CountedIn: tc.countedIn, Reports: []evidence.Report{tc.claim}}
		for holder := roster.ID(3); holder < 6; holder++ {
			proof.Reports = append(proof.Reports, claimBy(v, v.Key(holder), holder, tc.countedIn))
		}
		if isTrue, proves := v.CheckEvidence(tc.claim) == nil, v.VerifyProofs(proof)[0].Valid(); isTrue != tc.isTrue || proves != tc.proves {
			t.Errorf("%s: is true %v, proves %v", tc.name, isTrue, proves)
		}
		if counts := v.Counts(v.EpochOf(tc.claim), tc.countedIn); tc.isTrue && counts && v.MayProve(tc.claim, tc.countedIn, 0) != tc.proves {
			t.Errorf("%s: a prover and a juror disagree", tc.name)
		}
	}
}

func TestASecondKeyGivesNoSecondTicket(t *testing.T) {
	first := rulestest.New(9, sampleOfSix)
	v := first.Next(20, rekey(2), func(d *roster.Draft) { d.Sizes = first.Roster.Sizes })
	old, anew, kept := claimBy(first, first.Key(2), 2, 19), claimBy(v, secondKey, 2, 19), claimBy(first, first.Key(3), 3, 19)
	if v.TicketOf(old) != math.MaxUint32 || v.TicketOf(anew) != claimBy(v, secondKey, 2, 21).Ticket() || v.CheckEvidence(anew) != nil {
		t.Errorf("the old key's ticket is %d, and the new one's %d", v.TicketOf(old), v.TicketOf(anew))
	}
	if v.TicketOf(kept) != claimBy(v, first.Key(3), 3, 21).Ticket() {
		t.Error("a new version gave a new ticket")
	}
	proof := rules.Proof{Item: old.Item, CountedIn: 21, Reports: []evidence.Report{claimBy(first, first.Key(2), 2, 21)}}
	for holder := roster.ID(3); holder < 6; holder++ {
		proof.Reports = append(proof.Reports, claimBy(v, v.Key(holder), holder, 21))
	}
	if v.CheckProof(proof) == nil {
		t.Error("the old key's draw passed for the new one's")
	}
}

func TestALongerWindowBringsNothingBack(t *testing.T) {
	v := rulestest.New(9).Next(20, func(d *roster.Draft) { d.Window.Seconds = 3600 })
	for epoch, first := range map[uint64]uint64{10: 9, 19: 18, 20: 19, 50: 19, 100: 40} {
		if got := v.FirstCounted(epoch); got != first {
			t.Errorf("epoch %d counts from %d, not %d", epoch, got, first)
		}
	}
}

func TestAHolderHasFurtherStampsOnlyForTheirSources(t *testing.T) {
	w, item := rulestest.NewDistrustful(sigtest.Backend{}, 36), rulestest.Item(1)
	for name, tc := range map[string]struct {
		holders []roster.ID
		sources []int
		count   int
	}{
		"one has both sources":      {[]roster.ID{0, 0, 1, 2, 3}, []int{0, 1, 0, 0, 0}, 4},
		"it is no second holder":    {[]roster.ID{0, 0, 1, 2}, []int{0, 1, 0, 0}, 0},
		"one stamp twice":           {[]roster.ID{0, 0, 1, 2, 3}, []int{0, 0, 1, 0, 0}, 0},
		"more than sources ask for": {[]roster.ID{0, 0, 1, 1, 2, 3}, []int{0, 1, 0, 1, 0, 0}, 0},
	} {
		proof := rules.Proof{Item: item, CountedIn: 5}
		for i, holder := range tc.holders {
			proof.Reports = append(proof.Reports, w.StampBy(tc.sources[i], item, holder, 5))
		}
		read, _ := w.ReadProof(w.Message(proof, 5))
		if count := w.VerifyProofs(read)[0].Entry().Count; count != tc.count || count > 0 && len(w.Payers(read)) != count {
			t.Errorf("%s: the count is %d, and %v pay", name, count, w.Payers(read))
		}
	}
}

func TestNobodyElseCanMakeASecondFormOfAReport(t *testing.T) {
	v := rulestest.New(9, sixtyEpochs).Next(20, swap(0, 1), rekey(2))
	for holder := range roster.ID(3) {
		claim := v.Report(rulestest.ItemOf(evidence.Claim, 1), holder, 21)
		for first := range 256 {
			if claim.Evidence[0] = byte(first); (v.CheckEvidence(claim) == nil) != (first == 0) {
				t.Errorf("peer %d's claim with the first byte %d: %v", holder, first, v.CheckEvidence(claim))
			}
		}
	}
}
