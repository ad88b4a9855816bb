package check

import (
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

var everyone = peers(0, 80)

func TestListed(t *testing.T) {
	run := func(s *story) { s.deliver(1, 0, 1, 2, 3) }
	late := func(t float64) func(*story) {
		return func(s *story) { s.deliver(5, 0, 1, 2); s.deliver(t, 3) }
	}
	slow := func(received float64) func(*story) {
		return func(s *story) { s.deliver(5, 0, 1, 2); s.accept(answer(3, 14, received)) }
	}
	paused := func(n int) func(*story) {
		return func(s *story) { run(s); s.fault(2, history.Pause, peers(80-n, 80)...) }
	}
	away := func(from, to float64) func(*story) {
		return func(s *story) { run(s); s.fault(from, history.Kill, 0); s.fault(to, history.Restart, 0) }
	}
	back := func(t float64, kind string, fresh float64) func(*story) {
		return func(s *story) {
			run(s)
			s.fault(2, history.Kill, 0)
			s.fault(t, kind, 0)
			s.poll(t, false, 1, 2, 3)
			s.poll(fresh, false, 0)
		}
	}
	savedAndGone := func(signers ...int) func(*story) {
		return func(s *story) { run(s); s.Report(s.saved(signers...)); s.fault(6, history.Kill, 0) }
	}
	judgeStories(t, Listed, "stamp", []scene{
		{"76 of 80 list it", Kept, func(s *story) { run(s); s.list(2, 4, 1, peers(0, 76)...) }},
		{"75 of 80", Broken, func(s *story) { run(s); s.list(2, 4, 1, peers(0, 75)...) }},
		{"liars' lists do not help", Broken, func(s *story) { run(s); s.list(2, 4, 1, peers(5, 100)...) }},
		{"at the deadline", Kept, func(s *story) { run(s); s.list(21, 4, 1, everyone...) }},
		{"just after it", Broken, func(s *story) { run(s); s.list(21.001, 4, 1, everyone...) }},
		{"one holder short", Untested, func(s *story) { s.deliver(1, 0, 1, 2, 2, 80) }},
		{"a refusal is not held", Untested, func(s *story) { s.deliver(1, 0, 1, 2); s.refuse(1, 3, 0) }},
		{"spread over one epoch", Broken, late(15)},
		{"over a little more", Untested, late(15.001)},
		{"surely within one epoch", Broken, slow(15)},
		{"perhaps not", Untested, slow(15.001)},
		{"stale peers do not list", Broken, func(s *story) {
			run(s)
			s.list(2, 4, 1, peers(0, 75)...)
			s.poll(3, true, 0)
			s.list(4, 4, 1, 75)
		}},
		{"never all at once", Broken, func(s *story) { run(s); s.list(2, 4, 1, peers(0, 75)...); s.list(3, 0, 1, 0); s.list(4, 4, 1, 75) }},
		{"a restart forgets", Broken, func(s *story) {
			run(s)
			s.list(2, 4, 1, peers(0, 75)...)
			s.fault(3, history.Restart, 9)
			s.list(4, 4, 1, 75)
		}},
		{"the unreachable are left out", Kept, func(s *story) { paused(10)(s); s.list(3, 4, 1, peers(0, 67)...) }},
		{"and those cut off", Kept, func(s *story) { run(s); s.cutOff(2, 2, peers(70, 80)...); s.list(3, 4, 1, peers(0, 67)...) }},
		{"38% out of play", Broken, paused(18)},
		{"39%", Untested, paused(19)},
		{"after a worse period", Broken, func(s *story) { paused(19)(s); s.fault(10, history.Resume, peers(61, 80)...) }},
		{"a holder stays down", Untested, func(s *story) { run(s); s.fault(2, history.Kill, 0) }},
		{"a holder is wiped in no time", Untested, func(s *story) { run(s); s.fault(2, history.Wipe, 0) }},
		{"but only after a whole epoch", Broken, func(s *story) { run(s); s.fault(11.001, history.Wipe, 0) }},
		{"after its report was saved", Broken, savedAndGone(10, 80, 81, 82)},
		{"by liars alone", Untested, savedAndGone(80, 81, 82, 83)},
		{"by a member that lost its disk", Untested, func(s *story) { savedAndGone(10, 80, 81, 82)(s); s.fault(7, history.Wipe, 10) }},
		{"down only after a whole epoch", Broken, away(11.001, 21)},
		{"sooner", Untested, away(11, 21)},
		{"and at the deadline", Untested, away(11.001, 21.001)},
		{"or in trouble", Untested, func(s *story) { run(s); s.Trouble(history.Trouble{From: sec(2), To: sec(50), Peers: []int{0}}) }},
		{"it is back with an epoch to spare", Broken, back(10, history.Restart, 50)},
		{"it catches up while it still holds", Broken, back(18, history.Restart, 19.999)},
		{"too late", Untested, back(18, history.Restart, 20)},
		{"with an empty disk", Untested, back(5, history.Wipe, 6)},
		{"two epochs from its return", Kept, func(s *story) { back(9, history.Restart, 10)(s); s.list(29, 4, 2, everyone...) }},
		{"the watch ends first", Untested, func(s *story) { s.deliver(80.501, 0, 1, 2, 3) }},
		{"by no more than the lab may keep mail", Broken, func(s *story) { s.deliver(80.5, 0, 1, 2, 3) }},
		{"the watch ends with it", Broken, func(s *story) { s.deliver(80, 0, 1, 2, 3) }},
		{"a lookup denies the list", Broken, func(s *story) { run(s); s.list(2, 4, 1, everyone...); s.lookup(39, 0, "not_popular", 0, 0) }},
		{"after the entry expired", Kept, func(s *story) { run(s); s.list(2, 4, 1, everyone...); s.lookup(40, 0, "not_popular", 0, 0) }},
	})
}

func TestCount(t *testing.T) {
	counted := func(count int) func(*story) {
		return func(s *story) {
			s.deliver(1, peers(0, 20)...)
			s.deliver(1, 80, 81, 82, 83)
			s.list(2, count, 1, everyone...)
		}
	}
	judgeStories(t, Count, "stamp", []scene{
		{"three quarters of H", Kept, counted(15)},
		{"one less", Broken, counted(14)},
		{"five quarters of H + B", Kept, counted(30)},
		{"one more", Broken, counted(31)},
		{"it catches up in time", Kept, func(s *story) { counted(4)(s); s.list(21, 20, 2, everyone...) }},
		{"at too few peers", Broken, func(s *story) { counted(4)(s); s.list(21, 20, 2, peers(0, 75)...) }},
		{"a campaign grows, its count does not", Broken, func(s *story) { counted(20)(s); s.deliver(31, peers(0, 40)...) }},
		{"deliveries before the covered epochs", Broken, func(s *story) { counted(20)(s); s.deliver(21, 0, 1, 2, 3); s.list(22, 20, 3, 0) }},
	})
}

func TestNotListed(t *testing.T) {
	fourth := func(add func(*story)) func(*story) {
		return func(s *story) { s.deliver(21, 0, 1, 80); add(s); s.list(25, 4, 3, 7) }
	}
	framed := fourth(func(s *story) { s.attack(1, "frame", 81) })
	judgeStories(t, NotListed, "stamp", []scene{
		{"rare and not listed", Kept, func(s *story) { s.deliver(1, 0) }},
		{"T holders", Kept, fourth(func(s *story) { s.deliver(21, 81) })},
		{"one short", Broken, fourth(func(s *story) { s.deliver(22, 0) })},
		{"first instant covered", Kept, fourth(func(s *story) { s.deliver(10, 2) })},
		{"just before it", Broken, fourth(func(s *story) { s.deliver(9.999, 2) })},
		{"a request spans the boundary", Kept, fourth(func(s *story) { s.accept(answer(2, 9, 10)) })},
		{"delivered only after it was listed", Broken, fourth(func(s *story) { s.deliver(26, 2) })},
		{"an attempt of unknown fate", Kept, fourth(func(s *story) { s.refuse(21, 2, 0) })},
		{"a refused one", Broken, fourth(func(s *story) { s.refuse(21, 2, 400) })},
		{"a liar that says it refused", Kept, fourth(func(s *story) { s.refuse(21, 81, 400) })},
		{"framing is no delivery", Broken, framed},
		{"a lookup alone", Broken, func(s *story) { s.lookup(5, 0, "popular", 4, 1) }},
		{"retained", Kept, func(s *story) { s.deliver(1, 0, 1, 2, 3); s.lookup(39, 0, "popular", 4, 1) }},
		{"for too long", Broken, func(s *story) { s.deliver(1, 0, 1, 2, 3); s.lookup(40, 0, "popular", 4, 1) }},
	})
	flood := func(by ...int) func(*story) {
		return func(s *story) {
			s.Attack(history.Attack{Kind: "flood", Shared: true, By: by})
			s.list(5, 4, 1, 0)
		}
	}
	judgeStories(t, NotListed, "claim", []scene{
		{"a liar's claim counts", Kept, framed},
		{"inflating claims any item", Kept, fourth(func(s *story) { s.Attack(history.Attack{Kind: "inflate", By: []int{81}}) })},
		{"burying is no claim", Broken, fourth(func(s *story) { s.attack(1, "bury", 81) })},
		{"T liars flood", Kept, flood(80, 81, 82, 83)},
		{"one fewer", Broken, flood(80, 81, 82)},
		{"and another that lies in some other way", Broken, func(s *story) { s.attack(1, "drop", 83); flood(80, 81, 82)(s) }},
	})
}

// The brief's own case is a third of the peers lying while 5% restart, which is 38.3% of 1,000.
func TestPromiseOneIsOwedWithAThirdLyingAndFivePercentDown(t *testing.T) {
	for _, tc := range []struct{ nodes, liars, down int }{{1000, 333, 50}, {120, 40, 6}, {24, 8, 2}, {6, 2, 0}} {
		for down, want := range map[int]bool{tc.down: true, tc.down + 1: false} {
			re := &reach{out: make([]spans, tc.nodes)}
			for p := range down {
				re.out[p] = spans{{sec(1), sec(2)}}
			}
			if re.outOfPlay = re.tooFewAmong(tc.nodes, peers(0, tc.nodes-tc.liars)); (len(re.outOfPlay) == 0) != want {
				t.Errorf("with %d of %d lying and %d down, promise 1 is not judged during %v", tc.liars, tc.nodes, down, re.outOfPlay)
			}
		}
	}
}
