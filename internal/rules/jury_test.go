package rules_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestANarrowPartCertifiesWithThreeFifths(t *testing.T) {
	n := rulestest.New(420, func(s *roster.Sizes) { s.CommitteeSize, s.JurySize, s.NarrowSize = 21, 210, 100 })
	juries := n.WithStandBy(1)
	jury := juries[0]
	var members []roster.ID
	for _, c := range jury.Committees[:5] {
		members = append(members, n.Layout.Members(c)...)
	}
	firsts := slices.Sorted(slices.Values(jury.Jurors[:jury.NarrowRanks]))
	if !slices.Equal(jury.Narrow, jury.Committees[:5]) || !slices.Equal(firsts, slices.Sorted(slices.Values(members))) || juries[1].NarrowRanks != 0 {
		t.Fatalf("the narrow part is %v of %v, with %d ranks; the stand-by's has %d", jury.Narrow, jury.Committees, jury.NarrowRanks, juries[1].NarrowRanks)
	}
	for _, tc := range []struct {
		jury, narrow, others int
		valid                bool
	}{
		{0, 63, 0, true}, {0, 62, 0, false}, {0, 62, 43, false}, {0, 62, 44, true}, {0, 0, 105, false}, {0, 1, 105, true},
		{1, 105, 0, false}, {1, 105, 1, true},
	} {
		j, p := juries[tc.jury], n.Proposal(rulestest.Start)
		p.Jury = tc.jury
		votes := map[int][]byte{}
		for rank, id := range j.Jurors {
			if rank < tc.narrow || 105 <= rank && rank < 105+tc.others {
				votes[rank] = n.Vote(id, p)
			}
		}
		c, _ := n.Certify(j, votes)
		if _, err := n.VerifyUpdate(j, rules.Update{Proposal: p, Certificate: c}); (err == nil) != tc.valid {
			t.Errorf("%+v: %v", tc, err)
		}
	}
}
