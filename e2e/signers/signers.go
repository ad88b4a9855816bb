// Package signers lets tests act as a network's authorities, without the checks of `tallyfold roster sign`.
package signers

import (
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// Sign returns r seeded and signed by a quorum of the authorities of the network that was founded in dir.
func Sign(g *genesis.Genesis, dir string, r *roster.Roster) (*roster.Roster, error) {
	var authorities []*sig.PrivateKey
	for i := range g.Quorum {
		keys, err := home.ReadKeys(home.AuthorityDir(dir, i))
		if err != nil {
			return nil, err
		}
		authorities = append(authorities, keys[0])
	}
	return SignWith(g, authorities, r)
}

// SignWith is Sign for authorities whose keys are at hand.
func SignWith(g *genesis.Genesis, authorities []*sig.PrivateKey, r *roster.Roster) (*roster.Roster, error) {
	return founding.SignWith(r, &g.Policy, sig.NewNetwork(g.ID()), authorities)
}
