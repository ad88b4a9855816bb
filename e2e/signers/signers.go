// Package signers lets tests act as a network's authorities, without the checks of `tallyfold roster sign`.
package signers

import (
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// Sign returns r seeded and signed by a quorum of the authorities of the network that was founded in dir.
func Sign(g *genesis.Genesis, dir string, r *roster.Roster) (*roster.Roster, error) {
	net := sig.NewNetwork(g.ID())
	type step = func(*roster.Roster, *genesis.Genesis, *sig.Network, *sig.PrivateKey) (*roster.Roster, error)
	for _, endorse := range []step{(*roster.Roster).Draw, (*roster.Roster).Sign} {
		for i := range g.Quorum {
			keys, err := home.ReadKeys(home.AuthorityDir(dir, i))
			if err != nil {
				return nil, err
			}
			if r, err = endorse(r, g, net, keys[0]); err != nil {
				return nil, err
			}
		}
	}
	return r, nil
}
