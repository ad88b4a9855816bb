package service

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// While a peer is dropped, a lying member changes to a card that has the peer's vote key, and the proof of possession from its public card.
func TestALiarCannotKeepADroppedPeerFromReturning(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h := newHall(t, 4, 4, 2*time.Second)
		h.adjust = func(c *Config) { c.Absence.Duration = minAbsenceEpochs * h.genesis.Epoch }
		for i := range 4 {
			h.start(i)
		}
		sleeper, liar, next := h.peers[5], h.peers[0], authoritytest.Key("the liar's next key")
		h.checkIn(4, append(h.peers[:5:5], next)...)
		h.await("the drop", func() bool { return !has(sleeper)(h.outside.Roster(0)) })

		public := h.card(sleeper, "peer.invalid:7400")
		stolen := card.Card{Role: card.Peer, Key: next.Public(), Address: "liar.invalid:7400", VoteKey: public.VoteKey, Possession: public.Possession}
		stolen.Proof = sig.NewNetwork([32]byte{}).Sign(next, "card", slices.Concat([]byte("peer\x00"), stolen.VoteKey[:], []byte(stolen.Address)))
		_ = h.ask(liar, new(change.NewRekey(h.net, liar.Public(), next, stolen)), has(next)) // To refuse is right.

		if err := h.ask(sleeper, &change.Change{Kind: change.Return, Key: public.Key, Card: &public}, has(sleeper)); err != nil {
			t.Errorf("the dropped peer cannot return: %v", err)
		}
	})
}

// The liar asks to change to another's whole card, which is public and true.
func TestALiarCannotTakeAnothersCard(t *testing.T) {
	h, victim := newHall(t, 4, 4, time.Minute), authoritytest.Key("a dropped peer or an applicant")
	s, liar, public := h.reopen(), h.peers[0], h.card(victim, "peer.invalid:7400")
	for name, request := range map[string]change.Change{
		"with no consent":           {Kind: change.Rekey, Key: liar.Public(), Card: &public},
		"with its own":              change.NewRekey(h.net, liar.Public(), liar, public),
		"with one given to another": change.NewRekey(h.net, h.peers[1].Public(), victim, public),
	} {
		request.Key = liar.Public()
		if _, err := s.consider(contextOf(t), liar.Public(), request); err == nil {
			t.Errorf("%s, it is accepted", name)
		}
	}
	_, err := s.consider(contextOf(t), liar.Public(), change.NewRekey(h.net, liar.Public(), victim, public))
	check(t, err)
}
