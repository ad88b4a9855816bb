package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// The soak found these accidents. A seed replays one only until the simulator's draws change, so here each is set up.

// Seed 56. By the slow clock, the updates of the epoch before are the newest that there can be.
func TestAnEmptyDiskAndASlowClockDoNotTakeTheEpochBack(t *testing.T) {
	const victim = 0
	n := start(t)
	n.run(rulestest.Epoch + 3*time.Second)
	answered := n.peers[victim].Standing().Epoch
	n.bootAhead(victim, -rulestest.Epoch)
	watch := func() {
		if e := n.peers[victim].Standing().Epoch; e != 0 && e < answered {
			t.Fatalf("its epoch went back from %d to %d", answered, e)
		}
	}
	n.during(12*time.Second, watch)
	n.peers[victim].ahead = 0
	n.await("it to be current", 10*time.Second, func() bool { watch(); return !n.stale(victim) })
}

// Seed 56 too.
func TestAPeerThatStartedWithAFastClockIsCurrentOnceThatIsPutRight(t *testing.T) {
	const victim = 0
	n := start(t)
	n.bootAhead(victim, 24*time.Hour)
	n.run(5 * time.Second)
	n.peers[victim].ahead = 0
	n.await("it to be current", 10*time.Second, func() bool { return !n.stale(victim) })
}

// Seeds 102783 and 109106. One fault hands over to another, so the peer has lately heard most of its neighbours, though never at once.
func TestAPeerThatHearsTwoMinoritiesInTurnIsStale(t *testing.T) {
	const victim, turn = 0, 3 * time.Second
	n := start(t)
	minorities, began := [][]roster.ID{span(1, 15), span(15, 29)}, n.elapsed
	n.Tap(func(from, to roster.ID, _ wire.Message) bool {
		return min(from, to) != victim || slices.Contains(minorities[(n.elapsed-began)/turn%2], max(from, to))
	})
	n.run(5 * time.Second)
	n.during(4*turn, func() {
		if heardUntil := n.peers[victim].Standing().HeardUntil; !n.stale(victim) || n.now(victim).Mono <= heardUntil {
			t.Fatalf("%v after it lost most of its neighbours, it takes itself to be connected", n.elapsed-began)
		}
	})
}

// Seed 103001. The liars that were cut off with the peer are slow, and are the first to offer what it missed.
func TestSlowLiarsInACutDoNotDelayCatchingUp(t *testing.T) {
	const victim, delay = 0, 1500 * time.Millisecond
	n := start(t)
	liars, cut := span(1, 5), true
	type held struct {
		wire.Message
		from  roster.ID
		until time.Duration
	}
	var slowed []held
	n.Tap(func(from, to roster.ID, m wire.Message) bool {
		if to == victim && slices.Contains(liars, from) {
			if !scene.Updates.Has(m) {
				m.Body = slices.Clone(m.Body)
				slowed = append(slowed, held{m, from, n.elapsed + delay})
			}
			return false
		}
		return !cut || min(from, to) != victim || slices.Contains(liars, to)
	})
	release := func() {
		for ; len(slowed) > 0 && slowed[0].until <= n.elapsed; slowed = slowed[1:] {
			n.say(slowed[0].from, slowed[0].Message, victim)
		}
	}
	n.during(6*time.Second, release)
	item := n.item(evidence.Stamp, 0)
	n.deliver(item, span(10, 20)...)
	n.during(10*time.Second, release)
	if n.count(item) == 0 || n.peers[victim].List().Entries() > 0 {
		t.Fatal("the peer has missed nothing")
	}
	cut = false
	for _, id := range span(5, peers) {
		for _, change := range []func(peer.Machine, clock.Time, roster.ID){peer.Machine.LinkDown, peer.Machine.LinkUp} {
			change(n.peers[victim], n.now(victim), id)
			change(n.peers[id], n.now(id), victim)
		}
	}
	n.await("the peer to have the list", 10*time.Second, func() bool {
		release()
		return !n.stale(victim) && n.status(victim).Listed == 1
	})
}

// Seed 111324. The item has no holder to spare, and one of them loses its disk before its report is saved.
func TestAReportThatLiarsSwallowOutlivesItsHoldersDisk(t *testing.T) {
	for holder := range roster.ID(3) {
		t.Run(fmt.Sprint(holder), func(t *testing.T) {
			n := start(t)
			item := n.item(evidence.Stamp, 0)
			// All but one member of its home: no more than a third of the peers.
			liars := slices.DeleteFunc(n.Layout.Members(0), func(id roster.ID) bool { return id == holder })[1:]
			n.Drop(scene.Reports, scene.To(liars...))
			n.deliver(item, holder)
			n.run(step)
			n.boot(holder)
			others := slices.DeleteFunc(span(3, peers), func(id roster.ID) bool { return slices.Contains(liars, id) })
			n.deliver(item, others[:n.Roster.Sizes.Need-1]...)
			n.await("the listing", 2*rulestest.Epoch, func() bool { return n.shownCount(item) > 0 })
		})
	}
}
