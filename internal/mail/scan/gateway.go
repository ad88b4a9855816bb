package scan

import (
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Gateway stamps deliveries, with the key of a source that genesis trusts.
type Gateway struct {
	network *sig.Network
	source  evidence.Source
}

// NewGateway refuses a key whose stamps would count for nothing.
func NewGateway(g *genesis.Genesis, key *sig.PrivateKey, ticketSecret [32]byte) (*Gateway, error) {
	if !slices.Contains(g.Schemes, evidence.Stamp.String()) {
		return nil, fmt.Errorf("this network accepts %v and no stamps; run the milter without a source", g.Schemes)
	}
	source := slices.Index(g.Sources, key.Public())
	if source < 0 {
		return nil, fmt.Errorf("key %v is not among the sources in genesis; use one whose card was given to `tallyfold init`", key.Public())
	}
	return &Gateway{sig.NewNetwork(g.ID()), evidence.Source{Index: source, Key: key, TicketSecret: ticketSecret}}, nil
}

// stamp signs that each key was delivered to a peer.
func (g *Gateway) stamp(keys []client.Key, recipient uint32) {
	for i, key := range keys {
		keys[i].Stamp = g.source.Stamp(g.network, key.Fingerprint, roster.ID(recipient), time.Now())
	}
}
