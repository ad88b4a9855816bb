package peer_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// save has three honest peers report item 1, and waits for their receipts.
func (a *ambush) save() {
	for _, n := range a.honest[:3] {
		check(a.t, a.observe(n, itemOf(1)))
		if !a.within(time.Minute, func() bool { return a.saved(n, 1) }) {
			a.t.Fatalf("peer %d's report is not saved", n.id)
		}
	}
}

func (a *ambush) tally(n *node) peer.Tally {
	n.tallies = nil
	rulestest.Must(n.AskTally(a.now(n), itemOf(1), 1))
	a.within(time.Minute, func() bool { return len(n.tallies) > 0 })
	return n.tallies[0]
}

// A liar collects honest members' signed counts of 0. When the reports have been saved,
// it answers another peer's question with those, before the members can.
func TestOldTalliesCannotBeReplayed(t *testing.T) {
	const liar = 6
	a := newAmbush(t, seven, liar)
	a.pass(10 * time.Second)
	old, replayed := map[roster.ID]plane.Answer{}, 0
	a.hears = func(_, _ roster.ID, m wire.Message) bool {
		if answer, err := plane.ReadAnswer(bytes.Clone(m.Body)); m.Kind == wire.Answer && err == nil && answer.CountSignature != nil {
			old[m.Origin] = answer
		}
		return false
	}
	a.tally(a.nodes[liar])
	a.hears = func(roster.ID, roster.ID, wire.Message) bool { return false }
	a.save()
	a.hears = func(_, _ roster.ID, m wire.Message) bool {
		q, err := plane.ReadQuestion(m.Body)
		if m.Kind != wire.Question || err != nil {
			return false
		}
		for _, member := range slices.Sorted(maps.Keys(old)) {
			answer := old[member]
			answer.Question = q
			replay := wire.Message{Kind: wire.Answer, Period: m.Period, Body: answer.Pack()}
			a.inject(liar, m.Origin, replay.Along(a.seatOf(liar), member, m.Origin))
			replayed++
		}
		return true
	}
	if got := a.tally(a.honest[0]); !got.Majority || got.Count != 3 {
		t.Errorf("three reports are saved, and the count is %d (by a majority: %v)", got.Count, got.Majority)
	}
	if replayed <= len(a.nodes)/2 {
		t.Errorf("setting up: only %d counts were replayed", replayed)
	}
}

// A liar passes a question to its mates with another item in it. They answer that truly.
func TestAnAlteredQuestionGetsNobodyBanned(t *testing.T) {
	const liar = 6
	a := newAmbush(t, seven, liar)
	a.save()
	a.hears = func(_, _ roster.ID, m wire.Message) bool {
		q, err := plane.ReadQuestion(m.Body)
		if m.Kind != wire.Question || err != nil {
			return false
		}
		m.Body = plane.Question{Nonce: q.Nonce, Item: itemOf(2)}.Pack()
		for _, mate := range a.honest {
			a.inject(liar, mate.id, m.Along(a.seatOf(liar), m.Origin, mate.id))
		}
		return true
	}
	for range 2 {
		if got := a.tally(a.honest[0]); !got.Majority || got.Count != 3 {
			t.Errorf("three reports are saved, and the count is %d (by a majority: %v)", got.Count, got.Majority)
		}
	}
}
