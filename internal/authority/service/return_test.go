package service

import (
	"os"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A peer was once dropped, and came back. Later the authorities remove it with `roster draft --leave`.
func TestAPeerThatWasRemovedOfflineCannotReturn(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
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
		without, err := change.FinishOffline(latest, draft)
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
	})
}

// offline does as `roster draft` and `roster sign` do. The second authority is a signer, and the first gets only the roster.
func (h *hall) offline(edit func(*roster.Draft)) {
	previous := h.latest(0)
	draft := previous.Next(previous.FromEpoch + 1)
	edit(draft)
	r, err := change.FinishOffline(previous, draft)
	check(h.t, err)
	check(h.t, SignsOffline(h.folder(1), previous, r))
	h.signOffline(r)
}

// backAndOut has peers 4 and 5 dropped, and then 5 brought back and removed offline.
func backAndOut(t *testing.T) *hall {
	h := newHall(t, 4, 4, time.Minute)
	records, c := h.enact(change.Ballot{Absent: []roster.ID{4, 5}}), h.card(h.peers[5], "peer.invalid:7400")
	h.reopen(records...)
	h.offline(func(d *roster.Draft) { d.Join(c.Key, c.VoteKey, c.Address) })
	h.offline(func(d *roster.Draft) { check(t, d.Leave(6)) })
	return h
}

func (h *hall) wantOnlyTheDroppedToReturn(s *service) {
	h.t.Helper()
	if removed, dropped := s.registry.Dropped(h.peers[5].Public()), s.registry.Dropped(h.peers[4].Public()); removed || !dropped {
		h.t.Fatalf("at version %d the peer that was removed may return: %v; one that was only dropped: %v", h.latest(0).Version, removed, dropped)
	}
}

func TestAPeerThatWasBroughtBackAndRemovedOfflineCannotReturn(t *testing.T) {
	h := backAndOut(t)
	for range roster.Kept + 1 {
		s := h.reopen()
		h.wantOnlyTheDroppedToReturn(s)
		h.offline(func(*roster.Draft) {})
		check(t, s.AddRoster(h.latest(0))) // It forgets the oldest.
	}
}

// The service runs again only when no version that is kept has the peer.
func TestAServiceThatWasAwayKnowsWhoWasRemovedOffline(t *testing.T) {
	h := backAndOut(t)
	for range roster.Kept {
		h.offline(func(*roster.Draft) {})
	}
	s := h.reopen()
	if s.registry.Dropped(h.peers[5].Public()) {
		t.Errorf("at version %d it may return", h.latest(0).Version)
	}
	for !s.history.whole() {
		record, err := os.ReadFile(recordPath(h.folder(1), s.history.missing))
		check(t, err)
		check(t, s.takeRecord(s.history.missing, record))
	}
	h.wantOnlyTheDroppedToReturn(s)
}
