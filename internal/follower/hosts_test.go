package follower

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// Two lying hosts drop their links in turn, each for less than its trial, so that never all twelve serve. Honest
// hosts restart now and then. Unless the rotation goes on, liars inherit their places for good.
func TestLyingHostsCannotStopTheRotation(t *testing.T) {
	w := newWorld(t, 72)
	lies := func(id roster.ID) bool { return id%3 == 2 } // 24 of 72
	w.within(5*time.Second, "current", w.current)
	// step is a tick in which the two liars that have served longest take turns to be down.
	step := func() {
		liars := slices.DeleteFunc(w.hosts.ids(), func(id roster.ID) bool { return !lies(id) })
		if phase := w.clock.Mono % (4 * time.Second); len(liars) >= 2 {
			w.members[liars[0]].down, w.members[liars[1]].down = phase < 2*time.Second, phase >= 2*time.Second
		}
		w.tick()
	}
	pass := func(d time.Duration) {
		for end := w.clock.Mono + d; w.clock.Mono < end; {
			step()
		}
	}
	pass(10 * time.Second)
	before := w.hosts.ids()
	if pass(10 * rotateEvery); slices.Equal(before, w.hosts.ids()) {
		t.Errorf("after %v the hosts are still %v", 10*rotateEvery, before)
	}

	// Once a minute an honest host is away for six seconds. So one that is drawn at random takes its place.
	restarts := 0
	for ; restarts < 150; restarts++ {
		i := slices.IndexFunc(w.hosts.ids(), func(id roster.ID) bool { return !lies(id) })
		if i < 0 {
			break
		}
		away := w.members[w.hosts.ids()[i]]
		away.down = true
		pass(6 * time.Second)
		away.down = false
		pass(54 * time.Second)
	}
	withheld := w.update(1)
	for id, m := range w.members {
		if !lies(roster.ID(id)) {
			w.give(withheld, m)
		}
	}
	if pass(2 * time.Minute); !w.lists(1) {
		t.Errorf("after %d restarts all of its hosts lie: %v. Two epochs after every honest member listed an item, it lacks that", restarts, w.hosts.ids())
	}
}
