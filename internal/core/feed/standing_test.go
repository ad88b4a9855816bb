package feed_test

import (
	"encoding/binary"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// A peer is outvoted while it has firm heads, so that no other doubt covers the end of that one.
func TestAPeerThatWasOutvotedDeniesNothingThatItHasYetToSync(t *testing.T) {
	disk := store.New(&rulestest.Log{})
	f := feed.New(disk, feed.Owner{Genesis: network.Genesis, Rosters: chainOf(network), Wants: func(wire.Period) bool { return true }})
	f.StartsSound = true
	now := role.Moment{Time: clock.Time{Wall: network.Genesis.Start}, Epoch: 1}
	neighbours := []roster.ID{1, 2, 3, 4}
	tick := func(answering ...roster.ID) {
		now.Time, f.Standing.AwakeUntil = now.Add(params.Lag+time.Second), 0
		for _, id := range answering {
			f.Updates.Follow(id)
			f.Updates.Tick(now.Mono, 0)
			body := binary.AppendUvarint([]byte{byte(gossip.Updates), 0}, uint64(now.Mono))
			f.Updates.Handle(now.Mono, id, wire.Message{Kind: wire.Inventory, Body: body})
		}
		f.FindGaps(now, network.Roster, neighbours, func(roster.ID) bool { return true })
		f.Judge(now, route.Survey{HeardUntil: time.Hour}, network.Version)
	}
	for range 3 {
		tick(1, 2)
	}
	listing := network.Update(network.Proposal(now.Wall, rules.Entry{Item: rulestest.Item(0), Count: 4, CountedIn: 1}))
	f.Refuse(now.Mono, 2, listing)
	tick(1)
	tick(1)
	if f.Standing.Gaps || f.List.Doubt().Why == "" {
		t.Fatalf("setting up: it has gaps: %v, and the doubt %q", f.Standing.Gaps, f.List.Doubt().Why)
	}
	f.Take(now, network.Update(network.Head(rules.FirmHead, now.Wall)), juries)
	disk.StartSync(now.Mono)
	disk.EndSync(nil)
	f.Synced()
	f.Take(now, listing, juries)
	if tick(1, 2); f.Verdict.Doubt != "" {
		t.Fatalf("setting up: it also has the doubt %q", f.Verdict.Doubt)
	}
	if !f.Standing.Gaps && f.List.Doubt().Why == "" {
		t.Error("it believes a list that lacks what has just made it level")
	}
}

func TestEachCauseOfStalenessHasItsOwnWords(t *testing.T) {
	for want, s := range map[string]feed.Standing{
		"":                  {},
		"the list has gaps": {Gaps: true},
		"the node was paused, or its clock leapt": {AwakeUntil: time.Second},
		"the node's own reason":                   {Withheld: "the node's own reason"},
	} {
		s.Epoch, s.HeardUntil, s.CurrentUntil = 1, time.Hour, time.Hour
		if got := s.Stale(clock.Time{Mono: time.Minute}); got != want {
			t.Errorf("it says %q, want %q", got, want)
		}
	}
}

// With an empty log and a clock that has been set back, only its neighbours show which epoch it may have answered with.
func TestAPeerDoesNotBeginWithAnEarlierEpochThanItsNeighbours(t *testing.T) {
	for theirs, want := range map[uint64]uint64{1: 1, 2: 0} {
		disk := store.New(&rulestest.Log{})
		f := feed.New(disk, feed.Owner{Genesis: network.Genesis, Rosters: chainOf(network), Wants: func(wire.Period) bool { return true }})
		now := role.Moment{Time: clock.Time{Wall: network.Genesis.Start}.Add(params.Fresh), Epoch: 1}
		f.Take(now, network.Update(network.Head(rules.FirmHead, now.Wall)), juries)
		disk.StartSync(now.Mono)
		disk.EndSync(nil)
		f.Synced()
		f.Standing.Gaps = false
		if f.Judge(now, route.Survey{HeardUntil: time.Hour, Epoch: theirs}, network.Version); f.Standing.Epoch != want {
			t.Errorf("beside neighbours of epoch %d it has epoch %d, want %d", theirs, f.Standing.Epoch, want)
		}
	}
}
