package check

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// outage has the first peers restart at t=5, while some liars are silent. All are neighbours.
// Those that restart say stale until a time. A doubt is over when epoch 5 has ended, and 10 s more.
func (s *story) outage(restarted int, silent []int, until float64) {
	for _, p := range peers(0, 80) {
		s.Status(history.Status{Answer: answer(p, 0, 0), Neighbours: slices.Delete(peers(0, 100), p, p+1)})
	}
	s.attack(1, "silent", silent...)
	s.fault(5, history.Restart, peers(0, restarted)...)
	for t := 6.0; t < until; t++ {
		s.poll(t, true, peers(0, restarted)...)
	}
	s.poll(until, false, peers(0, restarted)...)
}

func TestADoubtNeedsAbsentPeersAndTooFewWhoKeptRunning(t *testing.T) {
	judgeStories(t, Stale, "stamp", []scene{
		{"a liar is silent", Untested, func(s *story) { s.outage(100, []int{99}, 60) }},
		{"all are back", Broken, func(s *story) { s.outage(100, nil, 60) }},
		{"under half kept running", Untested, func(s *story) { s.outage(50, []int{99}, 60) }},
		{"half did", Broken, func(s *story) { s.outage(49, []int{99}, 60) }},
		{"after all has expired", Broken, func(s *story) { s.outage(100, []int{99}, 90) }},
	})
}

// Peer 0's neighbours have all kept running, but they are only a part of the network.
func TestADoubtMayLastWhileHalfOfTheNetworkCannotVouch(t *testing.T) {
	outage := func(others int) func(*story) {
		return func(s *story) {
			s.Status(history.Status{Answer: answer(0, 0, 0), Neighbours: peers(60, 80)})
			s.attack(1, "silent", 99)
			s.fault(5, history.Restart, 0)
			s.fault(5, history.Kill, peers(1, 1+others)...)
			for t := 6.0; t < 60; t++ {
				s.poll(t, true, 0)
			}
			s.poll(60, false, 0)
		}
	}
	for others, excused := range map[int]bool{47: false, 48: true} {
		s := newStory("stamp")
		outage(others)(s)
		r := newRun(s.History())
		if doubt := r.findDoubts(make([]spans, 100))[0]; doubt.touches(sec(40), sec(41)) != excused {
			t.Errorf("with %d others down, its doubt is %v", others, doubt)
		}
	}
}

func TestAPeerInDoubtStillOwesWhatFallsDue(t *testing.T) {
	due := func(s *story) { s.outage(100, []int{99}, 60); s.deliver(20, 0, 1, 2, 3) }
	judgeStories(t, Listed, "stamp", []scene{
		{"it is not listed", Broken, due},
		{"stale lists have it", Kept, func(s *story) {
			due(s)
			for _, p := range peers(0, 80) {
				a := answer(p, 21.5, 21.5)
				a.Stale = true
				s.List(history.List{Answer: a, Entries: s.entry(4, 3)})
			}
		}},
	})
}

// Five peers have only liars for neighbours, but for one honest peer. That one restarts long after the item was due.
func TestALaterRestartExcusesNoStalePeer(t *testing.T) {
	judgeStories(t, Listed, "stamp", []scene{
		{"their stale lists have it", Broken, func(s *story) {
			s.attack(1, "silent", peers(80, 100)...)
			s.fault(90, history.Restart, 79)
			s.Status(history.Status{Answer: answer(79, 0, 0), Neighbours: peers(80, 100)})
			s.deliver(20, 10, 11, 12, 13)
			for _, p := range peers(0, 80) {
				a := answer(p, 21.5, 21.5)
				if a.Stale = p < 5; a.Stale {
					s.Status(history.Status{Answer: answer(p, 0, 0), Neighbours: peers(79, 100)})
				}
				s.List(history.List{Answer: a, Entries: s.entry(4, 3)})
			}
		}},
	})
}
