package change_test

import (
	"fmt"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// The digests are of the drafts that each release's own Count makes of these ballots, cast by three authorities of four.
func TestADecisionOfAnEarlierReleaseGivesItsVeryDraft(t *testing.T) {
	size := func(name string, number int) []change.Change {
		return []change.Change{{Kind: change.SetSize, Size: name, Number: number}}
	}
	newcomer := authoritytest.Card("newcomer")
	turnover := []change.Change{{Kind: change.Return, Key: newcomer.Key, Card: &newcomer}}
	for i := range 3 {
		turnover = append(turnover, change.Change{Kind: change.Leave, Key: authoritytest.Card(i).Key})
	}
	for _, tc := range []struct {
		name    string
		peers   int
		before  map[string]int
		ballots []change.Ballot // in turn
		digests []string        // by 32c8f12, and by 958722a where that has such sizes and differs
	}{
		{"a longer window", 7, nil, []change.Ballot{{Changes: size("window", 604800)}}, []string{"4119fbccc21ea8cf"}},
		{"a size that cuts the window", 100, map[string]int{"window": 604800}, []change.Ballot{{Changes: size("rate_ppm", 990000)}}, []string{"c494ea2a31829ea2"}},
		{"a narrow jury", 450, map[string]int{"jury_size": 180, "narrow_size": 0}, []change.Ballot{{}}, []string{"e857ed84cc477232", "c6fb9506a2521907"}},
		{"a small jury", 30, nil, []change.Ballot{{Changes: size("jury_size", 5)}}, []string{"dd455dd006a6e87a"}},
		{"a silent voter", 7, map[string]int{"planned_mail": 28}, []change.Ballot{{Changes: size("planned_mail", 28)}, {}}, []string{"f2ff4c78e09a880c"}},
		{"half leave", 6, nil, []change.Ballot{{Changes: turnover}}, []string{"5db6c5ee9875419e"}},
		{"a sample", 114550, map[string]int{"rate_ppm": 990000, "need": 100}, []change.Ballot{{}}, []string{"d156543bb5cce271"}},
	} {
		w := authoritytest.New(t, 4, 6)
		draft := w.Roster.Amend()
		for i := 6; i < tc.peers; i++ {
			c := authoritytest.Card(i)
			draft.Join(c.Key, c.VoteKey, c.Address)
		}
		draft.Sizes = roster.DefaultSizes(tc.peers, 0, 0)
		for _, f := range draft.Sizes.Fields() {
			if value, given := tc.before[f.Name]; given {
				*f.Value = value
			}
		}
		before, err := draft.Roster()
		authoritytest.Check(t, err)
		base := change.NewBase(w.Genesis, w.Network, before)
		var ballots []change.Ballot
		for i, key := range w.Authorities[:3] {
			ballot := tc.ballots[i%len(tc.ballots)]
			ballot.Reseed = true
			ballots = append(ballots, base.Sign(key, ballot))
		}
		for _, want := range tc.digests {
			drawnFor := func(r *roster.Roster) bool { return fmt.Sprintf("%.8x", r.ListDigest()) == want }
			if outcome, err := base.Adopt(change.Bundle(ballots), drawnFor); err != nil || !drawnFor(outcome.Draft) {
				t.Errorf("%s: it cannot finish draft %s: %v", tc.name, want, err)
			}
		}
	}
}
