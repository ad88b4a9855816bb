package follower

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// denyBehindLiars cuts a follower off with some members, who lie or are cut off too. The rest list an item at once, and show it after so long.
// Just after that listing a head is signed that leaves it out, and liars give it to the follower as late as is of use.
func denyBehindLiars(t *testing.T, members, reached int, shownAfter time.Duration) {
	w := newWorld(t, members)
	denies := func() bool {
		_, why := w.List().Doubt().Lookup(rulestest.Item(1))
		return w.current() && why == ""
	}
	w.within(5*time.Second, "denying", denies)
	for id, m := range w.members {
		m.down = id >= reached
	}
	w.within(5*time.Minute, "served by them", func() bool { return len(w.hosts.ids()) == members || lastHost(w) < reached })
	listed := w.clock.Mono
	w.pass(params.Idle)
	w.stalled = true
	hoarded := w.network.Update(w.network.Head(rules.FirmHead, w.clock.Wall, w.unnamed...)).Update()
	for range 2 {
		w.pass(params.Idle)
		w.give(w.update(), w.members...)
	}
	w.give(hoarded, w.members...)
	w.pass(listed + shownAfter - w.clock.Mono)
	for range 10 * time.Second / params.Tick {
		if w.tick(); denies() {
			t.Fatalf("it denies the item %v after the rest have shown it", w.clock.Mono-listed-shownAfter)
		}
	}
}

func lastHost(w *world) (last int) {
	for _, id := range w.hosts.ids() {
		last = max(last, int(id))
	}
	return last
}

const shortLease = params.Firm + params.HeadSpread

func TestAFollowerOfFewMembersDeniesOnlyWhileItHearsAQuorum(t *testing.T) {
	denyBehindLiars(t, 12, 6, shortLease)
}

func TestAFollowerOfManyMembersStopsDenyingWithinTheLongLease(t *testing.T) {
	denyBehindLiars(t, 72, 24, params.LongLease)
}

func TestAFollowerOfFortyMembersDeniesNoShownItemBehindLiars(t *testing.T) {
	denyBehindLiars(t, 40, 13, shortLease)
}
