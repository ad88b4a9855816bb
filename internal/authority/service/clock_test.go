package service

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
)

func TestAnAddressSignedUnderAClockAheadCanBeReplaced(t *testing.T) {
	h := newHall(t, 1, 1, time.Minute)
	early := remote.NewContact(h.net, h.keys[0], "old.example.org:7500", time.Now().AddDate(1, 0, 0))
	check(t, remote.WriteDirectory(h.folder(0), []remote.Contact{early}))
	check(t, h.outside.Directory.Learn(h.first, early))
	h.start(0)
	h.hello(0, h.peers[0], remote.Hello{})
	if known := h.outside.Directory.Addresses(); !slices.Equal(known, []string{h.contacts[0].Address}) {
		t.Errorf("it has moved to %s, and a peer that asks it learns %v", h.contacts[0].Address, known)
	}
}
