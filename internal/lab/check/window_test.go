package check

import (
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// judgeOverAWindow is judgeStories with a window of five epochs. So a delivery of epoch 1 counts until t=60.
func judgeOverAWindow(t *testing.T, key Key, scenes []scene) {
	for _, sc := range scenes {
		s := newStory("stamp")
		sc.tell(s)
		h := s.History()
		h.Header.Window = 5
		if res := Run(h); res.Verdict(key) != sc.want {
			t.Errorf("%s: %s is %s, want %s\n%v", sc.name, key, res.Verdict(key), sc.want, res.Violations)
		}
	}
}

func TestASlowCampaignFallsDue(t *testing.T) {
	slow := func(last float64, between func(*story)) func(*story) {
		return func(s *story) { s.deliver(1, 0, 1); s.deliver(20, 2); between(s); s.deliver(last, 3) }
	}
	nothing := func(*story) {}
	judgeOverAWindow(t, Listed, []scene{
		{"never listed", Broken, slow(50, nothing)},
		{"listed", Kept, slow(50, func(s *story) { s.list(52, 4, 6, everyone...) })},
		{"longer than the window", Untested, slow(52, nothing)},
		{"a holder has since gone", Broken, slow(50, func(s *story) { s.fault(30, history.Wipe, 0); s.fault(35, history.Kill, 0) })},
		{"one had no time to report", Untested, slow(50, func(s *story) { s.fault(2, history.Kill, 0) })},
		{"half have lost their disks", Broken, slow(50, func(s *story) { s.fault(42, history.Wipe, peers(40, 80)...) })},
		{"most have", Untested, slow(50, func(s *story) { s.fault(42, history.Wipe, peers(39, 80)...) })},
		{"a later copy lists it anew", Broken, func(s *story) { s.listedAt2(); s.list(40, 0, 0, everyone...); s.deliver(50, 0) }},
	})
}

func TestAWindowHasAnEnd(t *testing.T) {
	listed := func(at float64, epoch uint64, last int) func(*story) {
		return func(s *story) { s.deliver(1, 0, 1, 2); s.deliver(at, last); s.list(at+1, 4, epoch, 7) }
	}
	judgeOverAWindow(t, NotListed, []scene{
		{"within it", Kept, listed(58, 6, 3)},
		{"beyond it", Broken, listed(61, 7, 3)},
		{"a holder twice", Broken, listed(58, 6, 2)},
	})
}

func TestASavedReportIsOwedAllThroughItsWindow(t *testing.T) {
	sought := func(epoch uint64, before func(*story), holders ...int) func(*story) {
		return func(s *story) {
			s.deliver(1, 0)
			s.Report(s.saved(1, 80, 81, 82, 83))
			s.audit(s.saved(1, 80, 81, 82, 83), []int{2, 3, 4}, 9, 0)
			before(s)
			tally := s.tally(62, len(holders), committee[1:], holders...)
			tally.Body.TallyEpoch = epoch
			s.Tally(tally)
		}
	}
	wiped := func(at float64) func(*story) {
		return func(s *story) { s.fault(at, history.Wipe, 0, 1, 2, 3, 4); s.poll(at+1, false, 0, 1, 2, 3, 4) }
	}
	judgeOverAWindow(t, Saved, []scene{
		{"there", Kept, sought(6, wiped(40), 0)},
		{"lost", Broken, sought(6, func(*story) {})},
		{"lost with its first keepers' disks", Broken, sought(6, wiped(40))},
		{"which went before they could pass it on", Untested, sought(6, wiped(6))},
		{"expired", Kept, sought(7, func(*story) {})},
	})
}
