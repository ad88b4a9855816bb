package follower

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// Version 2 has dropped a juror, whose vote completes an update of version 1. If one host has that, it is a forgery, and
// does no harm. If all have it, they took it before they had version 2, and the follower must not deny what it lists.
func TestAFormerMembersVoteListsNothing(t *testing.T) {
	for _, hosts := range []int{1, 9} {
		w := newWorld(t, 9)
		first, epoch := w.network, w.network.Genesis.EpochAt(w.clock.Wall)
		w.network = first.Next(epoch, func(d *roster.Draft) { rulestest.Must(0, d.Leave(first.Juries(epoch)[0].Jurors[0])) })
		rulestest.Must(0, w.AddRoster(w.network.Roster))
		w.give(first.UpdateBy(first.Proposal(w.clock.Wall, rules.Entry{Item: rulestest.Item(1), Count: 9, CountedIn: epoch}), 5), w.members[:hosts]...)
		w.pass(15 * time.Second)
		for range 500 {
			if w.tick(); w.lists(1) || w.stale() != (hosts > 1) || w.bans > 0 {
				t.Fatalf("%d hosts have the update. Listed: %v; stale: %v; bans: %d", hosts, w.lists(1), w.stale(), w.bans)
			}
		}
	}
}

// The follower takes such an update from one host while it lacks version 2. No later head names it.
func TestAFollowerWithAnOldRosterDoesNotKeepWhatAFormerMemberLists(t *testing.T) {
	w := newWorld(t, 9)
	first, epoch := w.network, w.network.Genesis.EpochAt(w.clock.Wall)
	w.stalled = true
	w.give(first.UpdateBy(first.Proposal(w.clock.Wall, rules.Entry{Item: rulestest.Item(1), Count: 9, CountedIn: epoch}), 5), w.members[0])
	if w.pass(5 * time.Second); !w.lists(1) {
		t.Fatal("setting up: it did not take the update")
	}
	w.network = first.Next(epoch, func(d *roster.Draft) { rulestest.Must(0, d.Leave(first.Juries(epoch)[0].Jurors[0])) })
	w.stalled, w.unnamed = false, nil
	rulestest.Must(0, w.AddRoster(w.network.Roster))
	for _, when := range []string{"once it has version 2", "after a restart"} {
		if w.pass(15 * time.Second); w.lists(1) || w.stale() || !w.List().Doubt().Covers(rulestest.Item(1)) {
			t.Errorf("%s, it should doubt the item and be current. Listed: %v; stale: %v", when, w.lists(1), w.stale())
		}
		w.restart(first.Roster)
	}
}

// Most hosts took the update before they had the version that drops one of its signers.
func TestAFollowerThatIsOutvotedDoubtsOnlyTheDisputedItem(t *testing.T) {
	w := newWorld(t, 9)
	w.within(5*time.Second, "current", w.current)
	first, epoch := w.network, w.network.Genesis.EpochAt(w.clock.Wall)
	w.network = first.Next(epoch, func(d *roster.Draft) { rulestest.Must(0, d.Leave(first.Juries(epoch)[0].Jurors[0])) })
	rulestest.Must(0, w.AddRoster(w.network.Roster))
	u := first.UpdateBy(first.Proposal(w.clock.Wall, rules.Entry{Item: rulestest.Item(1), Count: 9, CountedIn: epoch}), 5)
	w.give(u, w.members[:6]...)
	w.pass(20 * time.Second)
	if doubt := w.List().Doubt(); w.stale() || w.lists(1) || !doubt.Covers(rulestest.Item(1)) || doubt.Covers(rulestest.Item(2)) {
		t.Errorf("stale: %v; listed: %v; in doubt: %v; another in doubt: %v", w.stale(), w.lists(1), doubt.Covers(rulestest.Item(1)), doubt.Covers(rulestest.Item(2)))
	}
	w.unnamed = append(w.unnamed, u.Name())
	w.within(5*time.Second, "listed on a head's word", func() bool { return w.lists(1) && w.current() })
}

func TestAFollowerStartsThoughItsRostersAreOlderThanItsLog(t *testing.T) {
	w := newWorld(t, 9)
	first := w.network
	second := first.Next(w.network.Genesis.EpochAt(w.clock.Wall), func(*roster.Draft) {})
	w.network = second
	rulestest.Must(0, w.AddRoster(second.Roster))
	w.give(w.update(1), w.members...)
	w.within(20*time.Second, "listed", func() bool { return w.lists(1) && w.current() })
	w.network = first
	w.restart()
	w.network = second
	if w.pass(5 * time.Second); w.current() {
		t.Error("it is current under a version that it lacks")
	}
	rulestest.Must(0, w.AddRoster(second.Roster))
	w.within(20*time.Second, "listed again", func() bool { return w.lists(1) && w.current() })
}
