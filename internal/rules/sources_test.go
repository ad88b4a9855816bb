package rules_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestSourcesNeeded(t *testing.T) {
	r := unsigned(100).Roster
	for active, want := range map[int]int{2: 2, 3: 2, 5: 2, 6: 3, 7: 3, 9: 4, 12: 4, 100: 4} {
		g := *distrustful
		g.Sources = make([]sig.PublicKey, 5) // which are retired
		for i := range active {
			g.Sources = append(g.Sources, sig.PublicKey{1, byte(i)})
		}
		if got := rules.SourcesNeeded(&g, r); got != want {
			t.Errorf("of %d sources a listing needs %d, want %d", active, got, want)
		}
		if g.TrustOnly(genesis.OneSource); rules.SourcesNeeded(&g, r) != 1 {
			t.Errorf("one of %d trusted sources is not enough", active)
		}
	}
}

func TestAProofNeedsItsSources(t *testing.T) {
	w, item := rulestest.NewDistrustful(sigtest.Backend{}, 36), rulestest.Item(1)
	for _, tc := range []struct {
		sources []int
		valid   bool
	}{
		{[]int{0, 0, 0, 0}, false},
		{[]int{2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2}, false},
		{[]int{0, 0, 0, 1}, true},
		{[]int{2, 0, 1, 1, 1}, true},
	} {
		proof := rules.Proof{Item: item, CountedIn: 5}
		for holder, source := range tc.sources {
			proof.Reports = append(proof.Reports, w.StampBy(source, item, roster.ID(holder), 5))
		}
		_, err := w.ReadProof(w.Message(proof, 5))
		if valid := w.VerifyProofs(proof)[0].Valid(); valid != tc.valid || (err == nil) != tc.valid {
			t.Errorf("stamps by %v: valid = %v, and reading it gives %v", tc.sources, valid, err)
		}
	}
}
