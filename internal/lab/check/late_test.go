package check

import (
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// Five peers had the item in epoch 1. In epoch 7 peer 0 shows it as late, with all five.
func TestOnlyWhatIsLateMayExpireLate(t *testing.T) {
	most := peers(0, 41)
	for name, tc := range map[string]struct {
		lateBy uint64
		broken int
		tell   func(*story)
	}{
		"it was never listed":     {6, 0, func(*story) {}},
		"its count was lower":     {6, 0, func(s *story) { s.list(2, 4, 1, most...) }},
		"it repeats a listing":    {6, 1, func(s *story) { s.list(2, 5, 1, most...) }},
		"though many restarted":   {6, 1, func(s *story) { s.list(2, 5, 1, most...); s.crash(peers(1, 18)) }},
		"too many have restarted": {6, 0, func(s *story) { s.list(2, 5, 1, most...); s.crash(peers(1, 19)) }},
		"it was in time":          {2, 1, func(*story) {}},
		"its jury is yet to come": {7, 1, func(*story) {}},
	} {
		s := newStory("stamp")
		s.deliver(1, peers(0, 5)...)
		tc.tell(s)
		late := history.Listed{Fingerprint: s.name.Fingerprint, Scheme: s.name.Scheme, Count: 5, CountedIn: 1, LateBy: tc.lateBy}
		s.List(history.List{Answer: answer(0, 65, 65), Entries: s.Entries([]history.Listed{late})})
		if res := Run(s.History()); said(res, "late by") != tc.broken || said(res, "H + B") > 0 {
			t.Errorf("%s: want %d broken\n%v", name, tc.broken, res.Violations)
		}
	}
}
