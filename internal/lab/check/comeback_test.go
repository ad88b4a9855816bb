package check

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

func said(res *Result, text string) (n int) {
	for _, v := range res.Violations {
		if strings.Contains(v.Text, text) {
			n++
		}
	}
	return n
}

// Peer 0 is cut off from t=1 to t=20. Meanwhile peer 1 lists the item with count 5.
func TestHeal(t *testing.T) {
	stale := func(s *story) { s.poll(25, true, 0) }
	for _, tc := range []struct {
		name          string
		countedIn     uint64
		cases, broken int
		tell          func(*story)
	}{
		{"it has the list in time", 1, 1, 0, func(s *story) { s.list(30, 5, 1, 0) }},
		{"too late", 1, 1, 1, func(s *story) { s.poll(21, false, 0); s.list(30.001, 5, 1, 0) }},
		{"with a lower count", 1, 1, 1, func(s *story) { s.list(21, 4, 1, 0) }},
		{"it loses it again", 1, 1, 1, func(s *story) { s.list(21, 5, 1, 0); s.List(history.List{Answer: answer(0, 22, 22), Whole: true}) }},
		{"the entry has expired", 0, 1, 0, func(s *story) { s.poll(21, false, 0) }},
		{"it stays stale", 0, 1, 1, stale},
		{"it is paused meanwhile", 1, 0, 0, func(s *story) { stale(s); s.fault(30, history.Pause, 0) }},
		{"the network fails meanwhile", 1, 0, 0, func(s *story) { stale(s); s.fault(29, history.Kill, peers(40, 80)...) }},
		{"half of its neighbours attack", 1, 0, 0, func(s *story) {
			s.Status(history.Status{Answer: answer(0, 0, 0), Neighbours: []int{1, 2, 80, 81}})
			s.attack(2, "silent", 80, 81)
		}},
	} {
		s := newStory("stamp")
		s.cutOff(1, 1, 0)
		s.list(19, 5, tc.countedIn, 1)
		s.fault(20, history.Heal)
		tc.tell(s)
		s.poll(31, false, 0)
		if res := Run(s.History()); res.Summary.Heals != tc.cases || said(res, "was cut off until") != tc.broken {
			t.Errorf("%s: %d cases, want %d with %d broken\n%v", tc.name, res.Summary.Heals, tc.cases, tc.broken, res.Violations)
		}
	}
}

// A larger roster has a higher bar, so a higher count can be only reported while a lower one is popular.
func TestAHealedListGivesThePopularEntry(t *testing.T) {
	type entry struct {
		count    int
		reported bool
	}
	for _, tc := range []struct {
		shown, has entry
		broken     int
	}{
		{entry{5, true}, entry{4, false}, 0},
		{entry{5, true}, entry{4, true}, 1},
		{entry{5, true}, entry{0, false}, 1},
		{entry{4, false}, entry{5, true}, 1},
	} {
		s := newStory("claim")
		list := func(peer int, t float64, e entry) {
			listed := history.Listed{Fingerprint: s.name.Fingerprint, Scheme: s.name.Scheme, Count: e.count, CountedIn: 1, Reported: e.reported}
			s.List(history.List{Answer: answer(peer, t, t), Entries: s.Entries([]history.Listed{listed})})
		}
		s.cutOff(1, 1, 0)
		list(1, 19, tc.shown)
		s.fault(20, history.Heal)
		list(0, 21, tc.has)
		s.poll(31, false, 0)
		if res := Run(s.History()); said(res, "was cut off until") != tc.broken {
			t.Errorf("%+v: %v", tc, res.Violations)
		}
	}
}

// Peer 0's neighbours are 80, which is silent from t=1, and 81.
func TestWithheld(t *testing.T) {
	for _, tc := range []struct {
		name          string
		victim        int // of 81, from t=2
		asked         float64
		stale         bool
		cases, broken int
	}{
		{"it says stale", 0, 12, true, 1, 0},
		{"it does not", 0, 12, false, 1, 1},
		{"not yet ten seconds", 0, 11.999, false, 0, 0},
		{"one neighbour still serves it", 1, 12, false, 0, 0},
	} {
		s := newStory("stamp")
		s.Status(history.Status{Answer: answer(0, 0, 0), Neighbours: []int{80, 81}})
		s.attack(1, "silent", 80)
		s.Attack(history.Attack{At: sec(2), Kind: "eclipse", By: []int{81}, Victims: []int{tc.victim}})
		s.poll(tc.asked, tc.stale, 0)
		if res := Run(s.History()); res.Summary.Withheld != tc.cases || said(res, "withheld") != tc.broken {
			t.Errorf("%s: %d cases, want %d with %d broken\n%v", tc.name, res.Summary.Withheld, tc.cases, tc.broken, res.Violations)
		}
	}
}

// Most honest peers list the item at t=2. Peer 0 never does, and is cut off by liars or by nothing.
func TestAListThatIsNotStaleIsWhole(t *testing.T) {
	for _, tc := range []struct {
		name   string
		shown  int // by so many
		broken int
		tell   func(*story)
	}{
		{"it lacks the entry", 41, 1, func(s *story) { s.poll(23, false, 0) }},
		{"a head may yet lack it", 41, 0, func(s *story) { s.poll(22.999, false, 0) }},
		{"it is stale", 41, 0, func(s *story) { s.poll(23, true, 0) }},
		{"only half have shown it", 40, 0, func(s *story) { s.poll(23, false, 0) }},
		{"it has the entry", 41, 0, func(s *story) { s.list(23, 5, 1, 0) }},
		{"with a lower count", 41, 1, func(s *story) { s.list(23, 4, 1, 0) }},
		{"the entry has expired", 41, 0, func(s *story) { s.poll(40, false, 0) }},
		{"it was wiped", 41, 1, func(s *story) { s.fault(20, history.Wipe, 0); s.poll(23, false, 0) }},
		{"one of the others was", 41, 0, func(s *story) { s.fault(20, history.Wipe, 1); s.poll(23, false, 0) }},
	} {
		s := newStory("stamp")
		s.list(2, 5, 1, peers(1, 1+tc.shown)...)
		tc.tell(s)
		if res := Run(s.History()); said(res, "which most honest peers had shown") != tc.broken {
			t.Errorf("%s: want %d broken\n%v", tc.name, tc.broken, res.Violations)
		}
	}
}

// Peer 0 lists the item at t=1, and can only send from t=2 to t=10.
func TestAOneWayCutIsACutAndExcusesNoDenial(t *testing.T) {
	for want, tell := range map[string]func(*story){
		"did not say stale":    func(s *story) { s.poll(7, false, 0) },
		"had shown an entry":   func(s *story) { s.lookup(11, 0, "not_popular", 0, 0) },
		"stale or silent ever": func(s *story) { s.poll(21, true, 0) },
	} {
		s := newStory("stamp")
		s.list(1, 5, 1, 0)
		s.Trouble(history.Trouble{From: sec(2), To: sec(10), Kind: history.Deaf, Peers: []int{0}})
		tell(s)
		if res := Run(s.History()); said(res, want) != 1 {
			t.Errorf("no violation says %q\n%v", want, res.Violations)
		}
	}
}
