// Package authoritytest makes up networks for the tests of the authorities' packages.
package authoritytest

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// World is a network at its first version, which is signed.
type World struct {
	*change.Base
	Authorities []*sig.PrivateKey
}

// Key returns the same key for the same name.
func Key(name ...any) *sig.PrivateKey { return sig.FromSeed(sha256.Sum256(fmt.Append(nil, name...))) }

// Card returns a peer's card without its costly proofs, and with keys that nobody holds.
func Card(name ...any) card.Card {
	c := card.Card{Role: card.Peer, Key: sha256.Sum256(fmt.Append(nil, name...))}
	copy(c.VoteKey[:], c.Key[:])
	c.Address, c.Possession, c.Proof = fmt.Sprintf("mx.%.4x.example.org:7400", c.Key[:]), make([]byte, 48), make([]byte, sig.SignatureSize)
	return c
}

// New founds a network in which peer i has Card(i).
func New(t testing.TB, authorities, peers int) *World {
	t.Helper()
	w, g := new(World), genesis.Defaults()
	g.Start, g.Quorum = time.Unix(1_800_000_000, 0), agree.Quorum(authorities)
	for i := range authorities {
		w.Authorities = append(w.Authorities, Key("authority", i))
		g.Authorities = append(g.Authorities, w.Authorities[i].Public())
	}
	members := make([]roster.Member, peers)
	for i := range members {
		members[i] = Card(i).Member(roster.ID(i))
	}
	charter, err := founding.Draft(*g, roster.DefaultSizes(peers, 0, 0), members)
	Check(t, err)
	g, r, net := charter.Genesis, charter.Roster, sig.NewNetwork(charter.Genesis.ID())
	for _, key := range w.Authorities {
		r, err = r.Draw(&g.Policy, net, key)
		Check(t, err)
	}
	for _, key := range w.Authorities {
		r, err = r.Sign(&g.Policy, net, key)
		Check(t, err)
	}
	w.Base = change.NewBase(g, net, r)
	return w
}

// Invite returns an invitation from an authority, good for a week from the network's start.
func (w *World) Invite(giver int, name ...any) *change.Invitation {
	return change.Invite(w.Network, w.Authorities[giver], Key(name...).Seed(), w.Genesis.Start.Add(7*24*time.Hour), false)
}

// Check ends the test at an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
