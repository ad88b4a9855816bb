package service

import (
	"context"
	"errors"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// One version puts three new authorities in place of the only old one, which keeps running. Each newcomer,
// and a peer, takes that version before the next has said where it is.
func TestAuthoritiesThatReplaceAllTheOthersFindEachOther(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h := newHall(t, 1, 4, 2*time.Second)
		h.offline(func(d *roster.Draft) {
			d.Policy = &genesis.Policy{Schemes: h.genesis.Schemes, Quorum: agree.Quorum(3)}
			for _, key := range h.keys[1:] {
				d.Policy.Authorities = append(d.Policy.Authorities, key.Public())
			}
		})
		h.start(0)
		h.hello(0, h.peers[0], remote.Hello{})
		for i := 1; i < 4; i++ {
			stop := h.start(i)
			h.await("the version", func() bool { return h.status(i).Version == 2 })
			stop()
		}
		for i := 1; i < 4; i++ {
			h.start(i)
		}
		for i := 1; i < 4; i++ {
			if !within(patience, func() bool {
				d, err := remote.OpenDirectory(h.folder(i), h.genesis)
				return err == nil && len(d.Contacts()) == 3
			}) {
				t.Fatalf("authority %d does not know where the others are", i)
			}
		}
		check(t, h.outside.Ask(h.patiently(), h.leaving(0)))
	})
}

func TestADroppedPeerIsNotToldThatItHasLeft(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h := newHall(t, 1, 1, 2*time.Second)
		h.reopen(h.enact(change.Ballot{Absent: []roster.ID{5}})...)
		h.start(0)
		if err := h.outside.Ask(h.patiently(), h.leaving(5)); !errors.Is(err, remote.ErrDropped) {
			t.Errorf("its node would return by itself, and its request to leave gave %v", err)
		}
	})
}

func (h *hall) leaving(peer int) remote.Petition {
	key := h.peers[peer]
	return remote.Petition{
		Key: key, Request: &change.Change{Kind: change.Leave, Key: key.Public()}, Progress: ignore,
		Granted: func(r *roster.Roster) bool { return !has(key)(r) },
	}
}

func (h *hall) patiently() context.Context {
	ctx, cancel := context.WithTimeout(contextOf(h.t), patience)
	h.t.Cleanup(cancel)
	return ctx
}
