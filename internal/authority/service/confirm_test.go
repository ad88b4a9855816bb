package service

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/node/home"
)

func TestOnlyAQuorumThatHasSignedNothingLaterConfirmsARoster(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := newHall(t, 4, 4, fourRounds)
		var stops []func()
		for i := range 4 {
			stops = append(stops, h.start(i))
		}
		h.checkIn(4, h.peers...)
		confirms := func(contacts ...remote.Contact) bool {
			return remote.Confirm(contextOf(t), h.peers[0], h.genesis, contacts, h.outside)
		}
		h.await("their word", func() bool { return confirms(h.contacts...) })
		time.Sleep(2 * h.genesis.Epoch)
		if c := h.contacts; !confirms(c[1:]...) || confirms(c[0], c[1], c[1]) {
			t.Error("it should take three of the four")
		}
		next := *h.first
		next.Version++
		for i, want := range []bool{true, false} {
			if check(t, home.Pledge(h.folder(i), h.genesis.ID(), &next)); confirms(h.contacts...) != want {
				t.Errorf("with %d that may have signed the next version, confirmed is %v", i+1, !want)
			}
		}
		for _, stop := range stops {
			stop()
		}
	})
}

func TestAnAuthorityThatMayBeASnapshotConfirmsNoRoster(t *testing.T) {
	t.Parallel()
	m, booted, _ := allFromSnapshots(t, 4)
	for _, s := range booted {
		if s.checkIn(m.peers[0].Public(), remote.Hello{}).Final {
			t.Error("it says that it has signed no version 2")
		}
	}
}
