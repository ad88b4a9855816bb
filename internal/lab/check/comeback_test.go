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
