package window

import (
	"fmt"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

func (w *town) keepersOf(item evidence.Item) (peers []int) {
	for choice := range rules.Keepers {
		for _, id := range w.net.Layout.Members(w.net.Assign(item).Committee(choice)) {
			peers = append(peers, int(id))
		}
	}
	return peers
}

// admit puts a version in force that has so many more peers, and starts them.
func (w *town) admit(newcomers int) {
	w.change(func(d *roster.Draft) {
		for i := range byte(newcomers) {
			d.Join(sig.PublicKey{1, i}, sig.VoteKey{1, i}, fmt.Sprintf("newcomer-%d.example:7400", i))
		}
	})
	for range newcomers {
		w.houses = append(w.houses, &house{id: roster.ID(len(w.houses))})
		w.wipe(len(w.houses) - 1)
	}
}

// Nobody lies, and no disk is lost. Two committees are down for six epochs as a version begins.
func TestAReportWaitsForNewKeepersThatAreDown(t *testing.T) {
	const items = 400
	w, before := newTown(t, 400, 100), map[evidence.Item][]int{}
	for i := range items {
		w.file(w.net.Report(rulestest.Item(i), 1, 1))
		before[rulestest.Item(i)] = w.keepersOf(rulestest.Item(i))
	}
	w.passEpochs(3)
	w.change()
	for i := range items {
		moved := rulestest.Item(i)
		if !slices.ContainsFunc(w.keepersOf(moved), func(p int) bool { return slices.Contains(before[moved], p) }) {
			w.stop(w.keepersOf(moved)...)
			w.passEpochs(6)
			w.restartAll()
			w.passEpochs(1)
			w.needCount(moved, 1)
			return
		}
	}
	t.Fatal("setting up: every item has kept one of its keepers")
}

// Peer 0 and the three newcomers save a report while the other founders are down, long after they have joined.
func TestNewcomersThatAreDownAreWaitedFor(t *testing.T) {
	w := newTown(t, 4, 100)
	w.passEpochs(1)
	w.admit(3)
	w.passEpochs(20)
	w.stop(1, 2, 3)
	w.houses[0].fresh[w.epoch()] = []evidence.Report{w.net.Report(item, 0, w.epoch())}
	w.passEpochs(6)
	w.needCount(item, 1)
	w.restartAll()
	w.stop(4, 5, 6)
	w.wipe(0)
	w.passEpochs(1)
	if reports, _ := w.houses[0].Counting(item, w.epoch()); len(reports) == 0 {
		w.needCaughtUp(false, 0)
	}
}

// A liar has a seat in every committee, so it knows every true report. Each that it plants uses up its honest holder's room.
func TestAPagePlantsNoOtherCommitteesReports(t *testing.T) {
	w := newTown(t, 70, 100)
	w.passEpochs(3)
	h := w.houses[0]
	var foreign []evidence.Report
	for i := 0; len(foreign) < 100; i++ {
		if !slices.Contains(w.keepersOf(rulestest.Item(i)), 0) {
			foreign = append(foreign, w.net.Report(rulestest.Item(i), 1, 1))
		}
	}
	liar := h.partners[0]
	h.ask(w.now(h), liar)
	page := wire.AppendSized(appendNumbers([]byte{pageForm, isWhole}, uint64(liar.askedAt), liar.run, liar.since, 1, 0, 0), evidence.PackAll(foreign))
	if h.Take(w.now(h), liar.id, wire.Message{Kind: wire.Window, Body: page}); h.store.Len() > 0 {
		t.Errorf("the member keeps %d reports that are not its committee's", h.store.Len())
	}
}

// Seven peers are left of a network from which a dozen liars were expelled. Their keys can still sign claims with earlier dates.
func TestFormerKeysDoNotFillTheMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 768 MiB")
	}
	const peers, expelled, week = 7, 12, 2016
	s := New(nil, nil, week)
	for holder := range roster.ID(2 + expelled) {
		for epoch := range uint64(week) {
			fill(s, holder, 1+epoch, peers)
		}
	}
	if s.Bytes() > roster.WindowBytes {
		t.Errorf("the store takes %d MiB", s.Bytes()>>20)
	}
}

// Such a page is no news, so its sender is rested like any other's.
func TestAPartnerThatSendsOnlyOtherCommitteesReportsIsRested(t *testing.T) {
	w := newTown(t, 70, 100)
	w.passEpochs(3)
	h, foreign := w.houses[0], 0
	for slices.Contains(w.keepersOf(rulestest.Item(foreign)), 0) {
		foreign++
	}
	liar := h.partners[0]
	h.ask(w.now(h), liar)
	page := appendNumbers([]byte{pageForm, hasMore}, uint64(liar.askedAt), liar.run, liar.since, 1, 1, 2)
	page = wire.AppendSized(page, w.net.Report(rulestest.Item(foreign), 1, 1).Pack(nil))
	if asks, _ := h.Take(w.now(h), liar.id, wire.Message{Kind: wire.Window, Body: page}); len(asks) > 0 {
		t.Error("the member asks it again at once")
	}
}
