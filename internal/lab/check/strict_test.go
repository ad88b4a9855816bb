package check

import (
	"fmt"
	"math"
	"net/http"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

func (s *story) offer(t float64, to ...int) {
	s.Offer(history.Offer{At: sec(t), Item: s.item, To: to})
}

// mail offers so many other items, all at once.
func (s *story) mail(t float64, items int, to ...int) {
	for i := range items {
		s.Offer(history.Offer{At: sec(t), Item: s.Item(s.name.Scheme, fmt.Sprint(t, to, i)), To: to})
	}
}

// listedAt2 has the item delivered at t=1, and listed everywhere at t=2 until epoch 4 ends.
func (s *story) listedAt2() {
	s.deliver(1, 0, 1, 2, 3)
	s.list(2, 4, 1, everyone...)
}

// wholeList is a peer's list, read anew and empty.
func (s *story) wholeList(t float64, stale bool, peer int) {
	a := answer(peer, t, t)
	a.Stale = stale
	s.List(history.List{Answer: a, Whole: true})
}

func TestAnItemFallsDueByWhatWasOffered(t *testing.T) {
	fourth := func(then func(*story)) func(*story) {
		return func(s *story) { s.deliver(10, 0, 1, 2); s.offer(11, 3); then(s) }
	}
	judgeStories(t, Listed, "stamp", []scene{
		{"refused", Broken, fourth(func(s *story) { s.refuse(11, 3, http.StatusTooManyRequests) })},
		{"hung", Broken, fourth(func(*story) {})},
		{"accepted too late for the others", Broken, fourth(func(s *story) { s.accept(answer(3, 30, 30)) })},
		{"listed in time all the same", Kept, fourth(func(s *story) { s.refuse(11, 3, 0); s.list(31.5, 4, 2, everyone...) })},
		{"a late acceptance does not move the deadline", Broken, fourth(func(s *story) { s.accept(answer(3, 19, 19)); s.list(31.6, 4, 2, everyone...) })},
		{"its peer is not running", Untested, fourth(func(s *story) { s.fault(5, history.Kill, 3) })},
		{"but is again in time", Broken, fourth(func(s *story) { s.fault(5, history.Kill, 3); s.fault(15, history.Restart, 3) })},
		{"within the rate", Broken, fourth(func(s *story) { s.mail(10, 1999, 3) })},
		{"beyond it", Untested, fourth(func(s *story) { s.mail(10, 2000, 3) })},
		{"but accepted", Broken, fourth(func(s *story) { s.mail(10, 2000, 3); s.accept(answer(3, 13, 13)) })},
	})
}

// Peer 3's mail is posted at t=9, waits out a pause, and is accepted a second after that.
func TestAStampIsNoNewerForAPause(t *testing.T) {
	others := func(at float64) func(*story) {
		return func(s *story) {
			s.fault(8, history.Pause, 3)
			s.offer(9, 3)
			s.fault(15, history.Resume, 3)
			s.accept(answer(3, 9, 16))
			s.deliver(at, 0, 1, 2)
		}
	}
	judgeStories(t, Listed, "stamp", []scene{
		{"the others come within an epoch of its date", Broken, others(19)},
		{"they come once it has expired", Untested, others(21)},
	})
	judgeStories(t, Listed, "claim", []scene{{"a claim is dated when the peer wakes", Broken, others(21)}})
}

func TestShedIsOnlyBeyondTheRate(t *testing.T) {
	for _, tc := range []struct{ other, shed, never int }{{1999, 0, 1}, {2000, 1, 0}} {
		s := newStory("stamp")
		s.mail(10, tc.other, 3)
		s.deliver(10, 0, 1, 2)
		s.offer(11, 3)
		s.refuse(11, 3, http.StatusTooManyRequests)
		got := Run(s.History()).Summary
		if got.Shed != tc.shed || got.NeverListed != tc.never || got.Violations.Listed != tc.never {
			t.Errorf("behind %d messages: %+v, want %d shed and %d never listed", tc.other, got, tc.shed, tc.never)
		}
		if tc.never > 0 && got.FlagS.Max != 89 {
			t.Errorf("refused mail is timed at %v s, and not from its offer to the end of the watch", got.FlagS.Max)
		}
	}
}

func TestOneInstantIsNotEnough(t *testing.T) {
	flicker := func(s *story, stale []int, times ...float64) {
		s.listedAt2()
		for _, t := range times {
			s.poll(t, true, stale...)
			s.poll(t+0.1, false, stale...)
		}
	}
	judgeStories(t, Listed, "stamp", []scene{
		{"five peers falter again and again", Broken, func(s *story) { flicker(s, peers(10, 15), 11, 20, 29) }},
		{"four do", Kept, func(s *story) { flicker(s, peers(10, 14), 11, 20, 29) }},
		{"an unbroken epoch begins by the deadline", Kept, func(s *story) { flicker(s, peers(10, 15), 11, 20) }},
		{"a pause explains it", Kept, func(s *story) {
			flicker(s, peers(10, 15), 11, 20, 29)
			s.fault(10, history.Pause, peers(10, 15)...)
			s.fault(10.5, history.Resume, peers(10, 15)...)
		}},
	})
}

func TestAPeerStandsByWhatItShowed(t *testing.T) {
	after := func(fault string, then func(*story)) func(*story) {
		return func(s *story) { s.listedAt2(); s.fault(25, fault, 9); then(s) }
	}
	judgeStories(t, Listed, "stamp", []scene{
		{"a lookup after a restart", Broken, after(history.Restart, func(s *story) { s.lookup(26, 9, "not_popular", 0, 0) })},
		{"its list", Broken, after(history.Restart, func(s *story) { s.wholeList(26, false, 9) })},
		{"which is stale until it is whole", Kept, after(history.Restart, func(s *story) { s.wholeList(26, true, 9); s.list(27, 4, 1, 9) })},
		{"or stops being stale too soon", Broken, after(history.Restart, func(s *story) { s.wholeList(26, true, 9); s.poll(27, false, 9) })},
		{"once the entry has expired", Kept, after(history.Restart, func(s *story) { s.wholeList(40, false, 9) })},
		{"after a wipe", Broken, after(history.Wipe, func(s *story) { s.wholeList(26, false, 9) })},
		{"of half the honest disks", Kept, func(s *story) { s.listedAt2(); s.fault(25, history.Wipe, peers(0, 40)...); s.wholeList(26, false, 9) }},
		{"it drops the entry early", Broken, func(s *story) { s.listedAt2(); s.list(39, 0, 1, 9) }},
		{"it showed it only in a lookup", Broken, func(s *story) { s.lookup(5, 9, "popular", 4, 1); s.lookup(6, 9, "not_popular", 0, 0) }},
		{"the requests overlap", Untested, func(s *story) { s.lookup(5, 9, "popular", 4, 1); s.lookup(5, 9, "not_popular", 0, 0) }},
	})
}

func TestTimeSpentStaleNeedsAFault(t *testing.T) {
	stale := func(s *story, from, to float64) { s.poll(from, true, 0); s.poll(to, false, 0) }
	deserted := func(by ...int) func(*story) {
		return func(s *story) {
			s.Status(history.Status{Answer: answer(0, 0, 0), Neighbours: []int{1, 2, 80, 81}})
			s.attack(1, "drop", by...)
			stale(s, 10, 90)
		}
	}
	judgeStories(t, Stale, "stamp", []scene{
		{"five seconds", Untested, func(s *story) { stale(s, 10, 15) }},
		{"more", Broken, func(s *story) { stale(s, 10, 15.001) }},
		{"in two parts", Broken, func(s *story) { stale(s, 10, 13); stale(s, 60, 63) }},
		{"over a minute apart", Untested, func(s *story) { stale(s, 10, 13); stale(s, 70, 73) }},
		{"a request hangs", Broken, func(s *story) {
			s.List(history.List{Answer: history.Answer{Sent: sec(10), Received: sec(20)}})
			s.poll(20.1, false, 0)
		}},
		{"after a restart", Untested, func(s *story) { s.fault(10, history.Restart, 0); stale(s, 10, 25) }},
		{"for too long", Broken, func(s *story) { s.fault(10, history.Restart, 0); stale(s, 10, 25.001) }},
		{"another peer's restart", Broken, func(s *story) { s.fault(10, history.Restart, 1); stale(s, 10, 20) }},
		{"39% are out of play", Untested, func(s *story) { s.fault(10, history.Pause, peers(61, 80)...); stale(s, 10, 90) }},
		{"half of its neighbours attack", Untested, deserted(80, 81)},
		{"fewer", Broken, deserted(80)},
	})
}

func TestAPeerThatStaysStaleCountsUntilTheWatchEnds(t *testing.T) {
	s := newStory("stamp")
	s.cutOff(60, 60, 9)
	s.poll(66, true, 9)
	s.poll(50, true, 8)
	// The share is 50 s of the 7,960 in which honest peers were reachable.
	if got := Run(s.History()).Summary; math.Abs(got.StaleShare-50.0/7960) > 1e-4 || got.Violations.Stale != 1 {
		t.Errorf("a share of %v, and %d violations", got.StaleShare, got.Violations.Stale)
	}
}

// The overload lasts from t=25 to t=30, so promise 1 is judged again from t=50.
func TestDeclaredOverload(t *testing.T) {
	for _, tc := range []struct {
		delivered        float64
		broken, setAside int
	}{{4.9, 1, 0}, {5, 0, 1}, {39, 0, 1}, {50, 1, 0}} {
		s := newStory("stamp")
		s.deliver(tc.delivered, 0, 1, 2, 3)
		h := s.History()
		h.Header.Overload = history.Period{From: sec(25), To: sec(30)}
		if got := Run(h).Summary; got.Violations.Listed != tc.broken || got.Overload.Items != tc.setAside {
			t.Errorf("never listed from t=%v: %+v and %+v", tc.delivered, got.Violations, got.Overload)
		}
	}
	s := newStory("stamp")
	s.listedAt2()
	h := s.History()
	h.Header.Overload = history.Period{To: sec(4)}
	if got := Run(h).Summary.Overload; got.Listed != 1 || got.ListingsPerS != 0.25 {
		t.Errorf("one listing in 4 s: %+v", got)
	}
}

func TestAfterHeal(t *testing.T) {
	for _, tc := range []struct{ listed, want float64 }{{5, 0}, {13, 3}, {200, 190}} {
		s := newStory("stamp")
		s.deliver(1, 0, 1, 2, 3)
		s.fault(2, history.Pause, peers(61, 80)...)
		s.fault(10, history.Resume, peers(61, 80)...)
		s.list(tc.listed, 4, 1, everyone...)
		if got := Run(s.History()).Summary.AfterHealS.Max; got != tc.want {
			t.Errorf("listed at t=%v: %v s after the heal, want %v", tc.listed, got, tc.want)
		}
	}
}

// The planned level is 167 x 10 x 4 / 80 = 83.5, so holders are loud from a mean of 167.
func TestTrueJunk(t *testing.T) {
	loud := func(items int, holders ...int) func(*story) {
		return func(s *story) {
			s.mail(1, items, 0, 1, 80, 81)
			s.mail(1, items, 2, 3, 80, 81)
			s.deliver(1, holders...)
		}
	}
	for name, tc := range map[string]struct {
		tell  func(*story)
		apart int
	}{
		"junk that only liars hold":  {func(s *story) { s.mail(1, 900, 80, 81, 82, 83); s.deliver(1, 0, 1, 2, 3) }, 0},
		"its holders were made loud": {loud(167, 0, 1, 2, 3), 1},
		"not loud enough":            {loud(166, 0, 1, 2, 3), 0},
		"one of them is quiet":       {loud(167, 0, 1, 2, 4), 0},
		"a quiet one joins":          {func(s *story) { loud(167, 0, 1, 2, 3)(s); s.deliver(2, 4) }, 1},
	} {
		s := newStory("stamp")
		tc.tell(s)
		if res := Run(s.History()); res.Verdict(Listed) != Broken || res.Summary.Loud.Items != tc.apart {
			t.Errorf("%s: promise 1 is %s for an item that was not listed, and the loud are %+v", name, res.Verdict(Listed), res.Summary.Loud)
		}
	}
	s := newStory("stamp")
	loud(167, 0, 1, 2, 3)(s)
	if got := Run(s.History()).Summary; got.Loud.Items != 1 || got.Loud.Listed != 0 {
		t.Errorf("want one loud item published, and not listed; got %+v", got.Loud)
	}
	s.mail(90, 2*167, 10, 11, 12, 13)
	if got := Run(s.History()).Summary; got.Loud.Items != 0 {
		t.Errorf("with more popular items than junk, none is set aside; got %+v", got.Loud)
	}
}

// In a network that plans for more listings, it takes more to be loud.
func TestLoudnessFollowsTheRostersPlan(t *testing.T) {
	const planned = 465
	for items, want := range map[int]int{planned - 1: 0, planned + 1: 1} {
		s := newStory("stamp")
		s.mail(1, items, 0, 1, 80, 81)
		s.mail(1, items, 2, 3, 80, 81)
		s.deliver(1, 0, 1, 2, 3)
		h := s.History()
		h.Header.PlannedListings = planned
		if got := Run(h).Summary.Loud.Items; got != want {
			t.Errorf("after %d items of junk for each holder, %d items are loud, want %d", items, got, want)
		}
	}
}

func TestJunkListed(t *testing.T) {
	for holder, want := range map[int]int{83: 1, 0: 0} {
		s := newStory("stamp")
		s.deliver(1, 80, 81, 82, holder)
		s.list(2, 4, 1, 5, 6)
		if got := Run(s.History()).Summary.JunkListed; got != want {
			t.Errorf("with holder %d: %d junk items listed, want %d", holder, got, want)
		}
	}
}

func TestAHoardersClaimIsDatedWhenItLikes(t *testing.T) {
	late := func(attack string) func(*story) {
		return func(s *story) {
			s.attack(0, attack, 80, 81, 82, 83)
			s.deliver(1, 80, 81, 82, 83)
			s.list(25, 4, 3, 0)
		}
	}
	judgeStories(t, NotListed, "claim", []scene{{"hoarded", Kept, late("hoard")}, {"not", Broken, late("drop")}})
	judgeStories(t, NotListed, "stamp", []scene{{"a stamp is not", Broken, late("hoard")}})
}

func TestLostMachines(t *testing.T) {
	lost := peers(70, 80)
	for _, tc := range []struct {
		name      string
		key       Key
		want      Verdict
		mailKnown bool
		tell      func(*story)
	}{
		{"their peers need not list", Listed, Kept, true, func(s *story) { s.deliver(1, 0, 1, 2, 3); s.list(2, 4, 1, peers(0, 67)...) }},
		{"the others must", Listed, Broken, true, func(s *story) { s.deliver(1, 0, 1, 2, 3); s.list(2, 4, 1, peers(0, 66)...) }},
		{"their mail obliges nobody", Listed, Untested, true, func(s *story) { s.deliver(1, 0, 1, 2); s.offer(1, 70) }},
		{"it may have been taken", NotListed, Kept, true, func(s *story) { s.deliver(1, 0, 1, 2); s.refuse(1, 70, 0); s.list(2, 4, 1, 0) }},
		{"other mail was not", NotListed, Broken, true, func(s *story) { s.deliver(1, 0, 1, 2); s.list(2, 4, 1, 0) }},
		{"without the trace nobody can say", NotListed, Untested, false, func(s *story) { s.deliver(1, 0, 1, 2); s.list(2, 4, 1, 0) }},
	} {
		s := newStory("stamp")
		tc.tell(s)
		h := s.History()
		h.Losses = []history.Loss{{Peers: lost, MailKnown: tc.mailKnown}}
		if res := Run(h); res.Verdict(tc.key) != tc.want {
			t.Errorf("%s: %s is %s, want %s\n%v", tc.name, tc.key, res.Verdict(tc.key), tc.want, res.Violations)
		}
	}
}
