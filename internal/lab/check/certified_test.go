package check

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

func (s *story) certify(t float64, at ...int) {
	for _, p := range at {
		s.Certified(history.List{Answer: answer(p, t, t), Entries: s.entry(0, 0)})
	}
}

func TestTimeToScore(t *testing.T) {
	for name, tc := range map[string]struct {
		tell func(*story)
		want float64
	}{
		"nobody says certified": {func(*story) {}, 9},
		"95% do":                {func(s *story) { s.certify(1.5, peers(0, 75)...); s.certify(2, 75); s.certify(3, 76) }, 1},
		"one too few do":        {func(s *story) { s.certify(1.5, peers(0, 75)...) }, 9},
		"liars make it up":      {func(s *story) { s.certify(1.5, peers(5, 100)...) }, 9},
		"some list it instead":  {func(s *story) { s.certify(1.5, peers(0, 70)...); s.list(4, 4, 1, peers(70, 76)...) }, 3},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory("stamp")
			s.deliver(1, 0, 1, 2, 3)
			tc.tell(s)
			s.list(10, 4, 1, peers(0, 80)...)
			if got := Run(s.History()).Summary; got.ScoreS.Max != tc.want || got.FlagS.Max != 9 || got.Violations.NotListed > 0 {
				t.Errorf("scored after %v, and flagged after %v, with %+v; want %v and 9", got.ScoreS, got.FlagS, got.Violations, tc.want)
			}
		})
	}
}

func TestARareItemMayNotBeCertified(t *testing.T) {
	for name, tell := range map[string]func(*story){
		"in the feed": func(s *story) { s.certify(2, 7) },
		"in a lookup": func(s *story) {
			s.Lookup(history.Lookup{Answer: answer(7, 2, 2), Status: "stale", Entry: history.Entry{Item: s.item}, Certified: true})
		},
		"before its last holder":  func(s *story) { s.certify(2, 7); s.deliver(3, 3); s.certify(4, 8) },
		"with one too long after": func(s *story) { s.deliver(21, 3); s.certify(22, 7) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory("stamp")
			s.deliver(1, 0, 1, 2)
			tell(s)
			res := Run(s.History())
			found := false
			for _, v := range res.Violations {
				found = found || v.Key == NotListed && strings.Contains(v.Text, "was called certified, first by peer 7")
			}
			if !found {
				t.Errorf("the violations are %v", res.Violations)
			}
		})
	}
}
