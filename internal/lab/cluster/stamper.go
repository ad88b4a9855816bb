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
	key     *sig.PrivateKey
}

func newStamper(g *genesis.Genesis, key *sig.PrivateKey) *Stamper {
	return &Stamper{genesis: g, network: sig.NewNetwork(g.ID()), key: key}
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
	return newStamper(g, keys[0]), chain.Latest(), nil
}

// Stamp returns the evidence that a message was delivered to node i at that time.
func (s *Stamper) Stamp(i int, fingerprint []byte, at time.Time) []byte {
	return evidence.NewStamp(s.network, 0, s.key, fingerprint, roster.ID(i), at)
}
