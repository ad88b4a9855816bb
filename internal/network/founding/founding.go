// Package founding makes a new network: its genesis, first roster and first beacon key.
//
// It performs no I/O, and the same random bytes give the same network.
package founding

import (
	"fmt"
	"io"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// localAuthorities is how many authorities New makes up.
const localAuthorities = 3

// Charter is a network founded from public keys alone.
type Charter struct {
	Genesis *genesis.Genesis
	Roster  *roster.Roster
	dealt   map[roster.ID]beacon.KeyShare
}

// Shares returns the beacon shares dealt to a peer: one if it is a keeper.
func (c *Charter) Shares(id roster.ID) []beacon.KeyShare {
	if share, ok := c.dealt[id]; ok {
		return []beacon.KeyShare{share}
	}
	return nil
}

// Draft founds a network of members under params, which must lack only
// FirstRoster. The authorities have yet to sign the roster that it returns.
func Draft(rand io.Reader, params genesis.Genesis, members []roster.Member) (*Charter, error) {
	if err := params.Validate(len(members)); err != nil {
		return nil, err
	}
	h := roster.Header{Version: 1, FromEpoch: 1, Seed: make([]byte, beacon.Size)}
	if _, err := io.ReadFull(rand, h.Seed); err != nil {
		return nil, fmt.Errorf("draw the first seed: %w", err)
	}
	ids := make([]roster.ID, len(members))
	for i, m := range members {
		ids[i] = m.ID
	}
	h.Keepers = roster.DrawKeepers(h.Seed, ids, params.Keepers(len(ids)))
	group, shares, err := beacon.Deal(rand, len(h.Keepers))
	if err != nil {
		return nil, err
	}
	h.Beacon = group
	first, err := roster.New(h, members)
	if err != nil {
		return nil, err
	}
	params.FirstRoster = first.Digest()
	c := &Charter{Genesis: &params, Roster: first, dealt: map[roster.ID]beacon.KeyShare{}}
	for i, id := range h.Keepers {
		c.dealt[id] = shares[i]
	}
	return c, nil
}

// Network is a network with all of its secrets in one place, which suits tests,
// the simulator and trials on one machine.
type Network struct {
	Charter
	Keys        []*sig.PrivateKey // by peer id
	Source      *sig.PrivateKey   // source 0 of genesis
	Authorities []*sig.PrivateKey
}

// New founds a network of n peers under params, usually genesis.Defaults with a
// Start. It makes up every key, and signs the roster. With a nil address the
// peers get names that cannot be dialled.
func New(rand io.Reader, params *genesis.Genesis, n int, address func(i int) string) (*Network, error) {
	if address == nil {
		address = func(i int) string { return fmt.Sprintf("peer-%d.invalid:7400", i) }
	}
	keys := make([]*sig.PrivateKey, max(n, 0)+1+localAuthorities)
	for i := range keys {
		var err error
		if keys[i], err = sig.Generate(rand); err != nil {
			return nil, err
		}
	}
	w := &Network{Source: keys[0], Authorities: keys[1 : 1+localAuthorities : 1+localAuthorities], Keys: keys[1+localAuthorities:]}

	g := *params
	g.Sources, g.Authorities, g.Quorum = []sig.PublicKey{w.Source.Public()}, nil, localAuthorities/2+1
	for _, key := range w.Authorities {
		g.Authorities = append(g.Authorities, key.Public())
	}
	members := make([]roster.Member, len(w.Keys))
	for i, key := range w.Keys {
		members[i] = roster.Member{ID: roster.ID(i), Key: key.Public(), Address: address(i)}
	}
	charter, err := Draft(rand, g, members)
	if err != nil {
		return nil, err
	}
	w.Charter = *charter
	w.Roster, err = w.Sign(w.Roster)
	return w, err
}

// Sign returns r signed by a quorum of the authorities.
func (w *Network) Sign(r *roster.Roster) (_ *roster.Roster, err error) {
	net := sig.NewNetwork(w.Genesis.ID())
	for _, key := range w.Authorities[:w.Genesis.Quorum] {
		if r, err = r.Sign(w.Genesis, net, key); err != nil {
			return nil, err
		}
	}
	return r, nil
}
