package cluster

import (
	"fmt"

	"tallyfold.org/tallyfold/internal/lab/gateways"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// Stamper stands in for a network's mail gateways: it has the sources of stamps that genesis names.
type Stamper struct {
	*gateways.Set
	genesis *genesis.Genesis
}

func newStamper(g *genesis.Genesis, ticketSecret [32]byte, keys ...*sig.PrivateKey) *Stamper {
	return &Stamper{gateways.New(sig.NewNetwork(g.ID()), ticketSecret, keys...), g}
}

// OpenStamper returns the Stamper of the cluster in dir, and that cluster's roster.
func OpenStamper(dir string) (*Stamper, *roster.Roster, error) {
	g, chain, err := home.ReadChain(home.SourceDir(dir))
	if err != nil {
		return nil, nil, fmt.Errorf("%s must be the --dir of `tallylab up`: %w", dir, err)
	}
	keys, err := home.ReadKeys(home.SourceDir(dir))
	if err != nil {
		return nil, nil, err
	}
	secret, err := home.ReadTicketSecret(home.SourceDir(dir))
	if err != nil {
		return nil, nil, err
	}
	return newStamper(g, secret, keys[0]), chain.Latest(), nil
}
