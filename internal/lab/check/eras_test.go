package check

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// changeRoster has peers 100 to 109 join at t=40, and 0 to 9 leave. The newcomers show empty lists.
func (s *story) changeRoster() {
	v := history.Version{Number: 2, FromEpoch: 5, Leave: peers(0, 10), CommitteeSize: 12, Links: 20}
	for _, p := range peers(100, 110) {
		v.Join = append(v.Join, history.Newcomer{Peer: p})
		s.List(history.List{Answer: answer(p, 40, 40), Whole: true})
	}
	s.Version(v)
	s.Version(v) // As another machine records it.
}

// staleInEpochFive has some peers stale for a moment, in the only epoch for which the item is listed.
func (s *story) staleInEpochFive(t float64, at []int) {
	s.deliver(28, 20, 21, 22, 23)
	s.list(29, 4, 3, peers(0, 80)...)
	for _, p := range at {
		s.List(history.List{Answer: history.Answer{Peer: p, Sent: sec(t), Received: sec(t), Code: 200, Epoch: 5, Stale: true}})
		s.List(history.List{Answer: answer(p, 40, 40)})
	}
}

func TestPromisesAreJudgedAcrossARosterChange(t *testing.T) {
	stayers, newcomers := peers(10, 80), peers(100, 110)
	members := slices.Concat(stayers, newcomers)
	for name, tc := range map[string]struct {
		tell func(*story)
		want Counts
	}{
		"newcomers owe nothing before their version": {tell: func(s *story) {
			s.deliver(1, 10, 11, 12, 13)
			s.list(3, 4, 1, peers(0, 80)...)
		}},
		"leavers owe nothing after it": {tell: func(s *story) {
			s.deliver(60, 100, 101, 102, 103)
			s.list(62, 4, 7, members...)
		}},
		"a leaver goes by its own clock":    {tell: func(s *story) { s.staleInEpochFive(38.5, peers(0, 10)) }},
		"but only by a sound one":           {func(s *story) { s.staleInEpochFive(37.5, peers(0, 10)) }, Counts{Listed: 1}},
		"and that excuses nobody who stays": {func(s *story) { s.staleInEpochFive(38.5, peers(10, 20)) }, Counts{Listed: 1}},
		"newcomers' mail must be listed":    {func(s *story) { s.deliver(60, 100, 101, 102, 103) }, Counts{Listed: 1}},
		"newcomers must list": {func(s *story) {
			s.deliver(60, 10, 11, 12, 13)
			s.list(62, 4, 7, stayers...)
		}, Counts{Listed: 1}},
		"a leaver's last mail may count": {tell: func(s *story) {
			s.deliver(39, 0)
			s.deliver(41, 10, 11, 12)
			s.list(43, 4, 5, members...)
		}},
		"its later mail may not": {func(s *story) {
			s.deliver(41, 0, 10, 11, 12)
			s.list(43, 4, 5, members...)
		}, Counts{NotListed: 1}},
		"a change excuses no member's being stale": {func(s *story) {
			s.poll(40, true, 10)
			s.poll(46, false, 10)
		}, Counts{Stale: 1}},
		"a newcomer has only the time to catch up": {func(s *story) {
			s.poll(41, true, 100, 101)
			s.poll(50, false, 100)
			s.poll(56, false, 101)
		}, Counts{Stale: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory("stamp")
			s.changeRoster()
			tc.tell(s)
			if err := s.History().Validate(); err != nil {
				t.Fatal(err)
			}
			if res := Run(s.History()); res.Summary.Violations != tc.want || res.Summary.RosterChanges != 1 {
				t.Errorf("found %v, want %+v", res.Violations, tc.want)
			}
		})
	}
}
