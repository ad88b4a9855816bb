package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// No peer lies. One relay has 30 times the planned mail, and its ticks come every 150 ms. It is never stale.
// Each second it and three quiet peers get a new item. Those of the end of an epoch must be listed too.
func TestABusyRelaysReportsAreAllSent(t *testing.T) {
	for name, every := range map[string]time.Duration{"control": 100 * time.Millisecond, "late ticks": 150 * time.Millisecond} {
		t.Run(name, func(t *testing.T) { relayWithLateTicks(t, every, 0) })
	}
}

// The same, but a mate that lies gives the relay 2,000 true claims a second to verify. So its own work could be why its ticks are late.
func TestABusyRelaysReportsAreAllSentThoughALiarAddsToItsWork(t *testing.T) {
	relayWithLateTicks(t, 150*time.Millisecond, 100)
}

// relayWithLateTicks has a liar share so many claims with the relay in each 50 ms.
func relayWithLateTicks(t *testing.T, every time.Duration, shared int) {
	const relay, watcher = 0, 4
	w := newTown(t, 34, 20*time.Second)
	w.run(w.Genesis.Epoch - w.elapsed)
	w.peers[relay].tickEvery = every
	place, _ := w.Layout.Place(relay)
	liar := slices.Max(w.Layout.Members(place.Committee))
	var items []evidence.Item
	listed := map[int]bool{}
	w.acts = func() {
		var junk []evidence.Report
		for range shared {
			junk = append(junk, w.ReportAt(w.claimAt(place.Committee), liar, w.wall()))
		}
		if junk != nil {
			w.say(liar, carrying(scene.Shares, w.Period(w.epoch()), junk...), relay)
		}
		for i := range 21 {
			w.deliver(w.claimAt(i%w.Layout.Committees()), relay)
		}
		if w.elapsed%time.Second == 0 && w.epoch() == 2 {
			items = append(items, w.claimAt(0))
			w.deliver(items[len(items)-1], relay, 1, 2, 3)
		}
		for second, item := range items {
			_, is := w.peers[watcher].List().Lookup(item)
			listed[second] = listed[second] || is
		}
		if w.stale(relay) {
			t.Fatal("setting up: the relay is stale")
		}
	}
	w.run(3 * w.Genesis.Epoch)
	var never []int
	for second := range items {
		if !listed[second] {
			never = append(never, second)
		}
	}
	if never != nil {
		t.Errorf("promise 1: the items of these seconds of epoch 2 are not listed by the end of epoch 4: %v", never)
	}
}
