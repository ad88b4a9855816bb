package service

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A peer was once dropped, and came back. Later the authorities remove it with `roster draft --leave`.
func TestAPeerThatWasRemovedOfflineCannotReturn(t *testing.T) {
	t.Parallel()
	h := newHall(t, 4, 4, 2*time.Second)
	h.adjust = func(c *Config) { c.Absence.Duration = minAbsenceEpochs * h.genesis.Epoch }
	for i := range 4 {
		h.start(i)
	}
	liar := h.peers[5]
	h.checkIn(4, h.peers[:5]...)
	h.await("the drop", func() bool { return !has(liar)(h.outside.Roster(0)) })
	own := h.card(liar, "peer.invalid:7400")
	comeBack := &change.Change{Kind: change.Return, Key: own.Key, Card: &own}
	check(t, h.ask(liar, comeBack, has(liar)))
	time.Sleep(2*h.genesis.Epoch + h.genesis.Epoch/2) // Its request has lapsed.

	latest := h.outside.Roster(0)
	id, _ := latest.Find(liar.Public())
	draft := latest.Next(latest.FromEpoch + 1)
	check(t, draft.Leave(id))
	without, err := draft.Roster()
	check(t, err)
	without, err = founding.SignWith(without, &h.genesis.Policy, h.net, h.keys)
	check(t, err)
	check(t, h.outside.AddRoster(without))
	for i := range 4 {
		h.await("the services to have it", func() bool { return h.status(i).Version >= without.Version })
	}

	if h.ask(liar, comeBack, has(liar)) == nil {
		again, _ := h.outside.Roster(0).Find(liar.Public())
		t.Errorf("version %d removed peer %d, and version %d has it again as peer %d, with no invitation", without.Version, id, h.outside.Roster(0).Version, again)
	}
}

// backAndOut has peer 5 dropped, and then brought back and removed offline. It returns what signs more versions offline.
func backAndOut(t *testing.T) (h *hall, offline func(edit func(*roster.Draft))) {
	h = newHall(t, 4, 4, time.Minute)
	records, c := h.enact(change.Ballot{Absent: []roster.ID{5}}), h.card(h.peers[5], "peer.invalid:7400")
	h.reopen(records...)
	offline = func(edit func(*roster.Draft)) {
		draft := h.latest(0).Next(h.latest(0).FromEpoch + 1)
		edit(draft)
		r, err := draft.Roster()
		check(t, err)
		h.signOffline(r)
	}
	offline(func(d *roster.Draft) { d.Join(c.Key, c.VoteKey, c.Address) })
	offline(func(d *roster.Draft) { check(t, d.Leave(6)) })
	return h, offline
}

func TestAPeerThatWasBroughtBackAndRemovedOfflineCannotReturn(t *testing.T) {
	h, offline := backAndOut(t)
	for range roster.Kept + 1 {
		s := h.reopen()
		if s.registry.Dropped(h.peers[5].Public()) {
			t.Fatalf("at version %d it may return", h.latest(0).Version)
		}
		offline(func(*roster.Draft) {})
		check(t, s.AddRoster(h.latest(0))) // It forgets the oldest.
	}
}

// The service runs again only when no version that is kept has the peer.
func TestAServiceThatWasAwayKnowsWhoWasRemovedOffline(t *testing.T) {
	if knownbug.Open(t, "R7", `it may return`) {
		return
	}
	h, offline := backAndOut(t)
	for range roster.Kept {
		offline(func(*roster.Draft) {})
	}
	if h.reopen().registry.Dropped(h.peers[5].Public()) {
		t.Errorf("at version %d it may return", h.latest(0).Version)
	}
}
