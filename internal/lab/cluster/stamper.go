package cluster

import (
	"fmt"
	"time"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Stamper stands in for a network's mail gateway: it is the source of stamps
// that genesis trusts.
type Stamper struct {
	genesis *genesis.Genesis
	network *sig.Network
	source  evidence.Source
}

func newStamper(g *genesis.Genesis, key *sig.PrivateKey, ticketSecret [32]byte) *Stamper {
	return &Stamper{genesis: g, network: sig.NewNetwork(g.ID()), source: evidence.Source{Key: key, TicketSecret: ticketSecret}}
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
	return newStamper(g, keys[0], secret), chain.Latest(), nil
}

// Stamp returns the evidence that a message was delivered to node i at that time.
func (s *Stamper) Stamp(i int, fingerprint []byte, at time.Time) []byte {
	return s.source.Stamp(s.network, fingerprint, roster.ID(i), at)
}
