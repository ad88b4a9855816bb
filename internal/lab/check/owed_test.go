package check

import (
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

func TestWhatIsOwedIsListedOnceWhateverExcusesItsDeadline(t *testing.T) {
	most := peers(0, 41)
	again := func(s *story, count int) {
		late := history.Listed{Fingerprint: s.name.Fingerprint, Scheme: s.name.Scheme, Count: count, CountedIn: 7}
		s.List(history.List{Answer: answer(0, 65, 65), Entries: s.Entries([]history.Listed{late})})
	}
	for name, tc := range map[string]struct {
		listed, unjudged, broken int
		tell                     func(*story)
	}{
		"listed":                {1, 0, 0, func(s *story) { s.deliver(1, peers(0, 5)...); s.list(2, 5, 1, most...) }},
		"never listed":          {0, 0, 1, func(s *story) { s.deliver(1, peers(0, 5)...) }},
		"though most restarted": {0, 0, 1, func(s *story) { s.deliver(1, peers(0, 5)...); s.crash(most) }},
		"most are stale at the end": {0, 1, 0, func(s *story) {
			s.deliver(1, peers(0, 5)...)
			for _, p := range most {
				s.List(history.List{Answer: history.Answer{Peer: p, Sent: sec(80), Received: sec(80), Code: 200, Epoch: 9, Stale: true}})
			}
		}},
		"too few holders":     {0, 0, 0, func(s *story) { s.deliver(1, peers(0, 3)...) }},
		"it came at the end":  {0, 1, 0, func(s *story) { s.deliver(75, peers(0, 5)...) }},
		"repeated":            {1, 0, 1, func(s *story) { s.deliver(1, peers(0, 5)...); s.list(2, 5, 1, most...); s.crash(most); again(s, 5) }},
		"with a higher count": {1, 0, 0, func(s *story) { s.deliver(1, peers(0, 5)...); s.list(2, 4, 1, most...); again(s, 5) }},
		"with a new copy":     {1, 0, 0, func(s *story) { s.deliver(1, peers(0, 5)...); s.list(2, 5, 1, most...); s.deliver(61, 0); again(s, 5) }},
	} {
		s := newStory("stamp")
		tc.tell(s)
		if got := Account(s.History()); got.Listed != tc.listed || got.Unjudged != tc.unjudged || len(got.Broken) != tc.broken {
			t.Errorf("%s: %v %v", name, got, got.Broken)
		}
	}
}
