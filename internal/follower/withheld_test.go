package follower

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
)

// atBothSizes plays a scene where every member is a host, and where twelve are.
func atBothSizes(t *testing.T, play func(t *testing.T, peers int)) {
	for _, peers := range []int{40, 72} {
		t.Run(fmt.Sprint(peers), func(t *testing.T) { play(t, peers) })
	}
}

// Six of a follower's twelve hosts lie, as they do for one follower in six. They pass on only empty updates. The six honest hosts
// have the whole list, and their links come up half a second later. By then the follower is level with half of its hosts,
// and has fresh updates, but next to none of the list.
func TestAFollowerIsNotCurrentUntilItHasTheList(t *testing.T) {
	atBothSizes(t, func(t *testing.T, peers int) {
		const updates = 3000 // ten minutes of a busy jury's
		w := newWorld(t, peers)
		w.Tick(w.clock) // It draws its hosts.
		hosts := w.hosts.ids()
		var honest []*member
		for id, m := range w.members {
			lies := false
			for _, liar := range hosts[len(hosts)/2:] {
				lies = lies || int(liar) == id
			}
			if !lies {
				honest, m.down = append(honest, m), true
			}
		}
		for item := range updates {
			w.give(w.update(item), honest...)
		}
		w.pass(time.Second / 2)
		for _, m := range honest {
			m.down = false
		}
		var wrong time.Duration
		least := updates
		for end := w.clock.Mono + time.Minute; w.List().Entries() < updates && w.clock.Mono < end; w.tick() {
			if w.current() {
				wrong, least = wrong+params.Tick, min(least, w.List().Entries())
			}
		}
		if wrong > 0 {
			t.Errorf("for %v it answered not_popular for listed items, and began with %d of %d entries", wrong, least, updates)
		}
		// To be stale for good is no way to pass.
		for end := w.clock.Mono + 10*time.Second; !w.current() && w.clock.Mono < end; {
			w.tick()
		}
		if !w.current() || w.List().Entries() < updates {
			t.Errorf("in the end it has %d of %d entries (current: %v)", w.List().Entries(), updates, w.current())
		}
	})
}

func TestAFollowerThatWakesIsStaleUntilItHasWhatItMissed(t *testing.T) {
	atBothSizes(t, func(t *testing.T, peers int) {
		w := newWorld(t, peers)
		w.within(5*time.Second, "current", w.current)
		w.clock = w.clock.Add(2500 * time.Millisecond)
		w.give(w.update(1), w.members...)
		w.within(5*time.Second, "current again", w.current)
		if !w.lists(1) {
			t.Error("it is current without what was listed while it slept")
		}
	})
}

// Its clock falls 6 s behind. At the start of an epoch it would then refuse updates.
func TestAFollowerIsStaleWhileItsClockIsWrong(t *testing.T) {
	atBothSizes(t, func(t *testing.T, peers int) {
		w := newWorld(t, peers)
		w.within(5*time.Second, "current", w.current)
		w.pass(10 * time.Second)
		slow := w.clock
		slow.Wall = slow.Wall.Add(-6 * time.Second)
		if w.Tick(slow); w.Standing().Stale(slow) == "" {
			t.Error("it is current")
		}
		w.within(10*time.Second, "current with its clock put right", w.current)
	})
}

// Its hosts are on the smaller side of a cut, and then await members that have crashed. It never loses a link, and they have lost nothing.
func TestAFollowerDoubtsWhileItsHostsAwaitTheAbsent(t *testing.T) {
	atBothSizes(t, func(t *testing.T, peers int) {
		for _, restarts := range []bool{false, true} {
			w := newWorld(t, peers)
			sure := func() bool { return w.current() && w.List().Doubt().Why == "" }
			w.within(5*time.Second, "sure", sure)
			w.stalled = true
			w.within(15*time.Second, "stale", w.stale)
			w.afterOutage = true
			if w.stalled = false; restarts {
				w.restart()
			}
			for range 20 * time.Second / params.Tick {
				if w.tick(); sure() {
					t.Fatalf("it believes its list, and its hosts do not believe theirs (restarted: %v)", restarts)
				}
			}
			if w.give(w.update(1), w.members...); w.stale() {
				t.Errorf("it is stale altogether, and so flags nothing (restarted: %v)", restarts)
			}
			w.afterOutage = false
			w.within(10*time.Second, "sure with its hosts", sure)
		}
	})
}

// Nobody has lost anything, so a stall costs it no more than a comparison.
func TestAFollowerIsSoonSureAfterAStall(t *testing.T) {
	atBothSizes(t, func(t *testing.T, peers int) {
		w := newWorld(t, peers)
		sure := func() bool { return w.current() && w.List().Doubt().Why == "" }
		for range 3 {
			w.within(10*time.Second, "sure", sure)
			w.stalled = true
			w.within(15*time.Second, "stale", w.stale)
			w.stalled = false
		}
	})
}

// It starts before its hosts have noticed their cut, so they vouch for it. It then has no epoch until that is over.
func TestAFollowerThatStartsAsACutBeginsDoubtsWithItsHosts(t *testing.T) {
	atBothSizes(t, func(t *testing.T, peers int) {
		w := newWorld(t, peers)
		w.stalled = true
		w.pass(15 * time.Second)
		w.afterOutage = true
		w.stalled = false
		if w.within(10*time.Second, "current", w.current); w.List().Doubt().Why == "" {
			t.Error("it believes its list, and its hosts do not believe theirs")
		}
	})
}

// The cut and the outage were too short for its list to be old. Half of its hosts may lie, so their word is not enough.
func TestAFollowerThatMissedNoHeadDoubtsWithItsHosts(t *testing.T) {
	atBothSizes(t, func(t *testing.T, peers int) {
		w := newWorld(t, peers)
		sure := func() bool { return w.current() && w.List().Doubt().Why == "" }
		w.within(5*time.Second, "sure", sure)
		for _, id := range w.hosts.ids()[:len(w.hosts.ids())/2] {
			w.members[id].updates.Complete = false
		}
		if w.pass(5 * time.Second); !sure() {
			t.Error("half of its hosts make it doubt")
		}
		w.afterOutage = true
		if w.pass(2 * time.Second); sure() || w.stale() {
			t.Errorf("while its hosts doubt, it is sure: %v, and stale: %v", sure(), w.stale())
		}
		w.afterOutage = false
		w.within(10*time.Second, "sure with its hosts", sure)
	})
}
