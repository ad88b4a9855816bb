package scan

import (
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Gateway stamps deliveries, with the key of a source that the network trusts.
type Gateway struct {
	network *sig.Network
	source  evidence.Source
}

// NewGateway refuses a key whose stamps would count for nothing.
func NewGateway(network [32]byte, policy *genesis.Policy, key *sig.PrivateKey, ticketSecret [32]byte) (*Gateway, error) {
	if !slices.Contains(policy.Schemes, evidence.Stamp.String()) {
		return nil, fmt.Errorf("this network accepts %v and no stamps; run the milter without a source", policy.Schemes)
	}
	source := slices.Index(policy.Sources, key.Public())
	if source < 0 {
		return nil, fmt.Errorf("key %v is not among the network's sources; have a roster version add its card", key.Public())
	}
	return &Gateway{sig.NewNetwork(network), evidence.Source{Index: source, Key: key, TicketSecret: ticketSecret}}, nil
}

// stamped signs that each key of a message was delivered to a peer.
func (g *Gateway) stamped(m client.Message, recipient uint32, at time.Time) client.Message {
	m.Keys, m.FamiliarKeys = slices.Clone(m.Keys), slices.Clone(m.FamiliarKeys)
	for _, keys := range [][]client.Key{m.Keys, m.FamiliarKeys} {
		for i, key := range keys {
			keys[i].Stamp = g.source.Stamp(g.network, key.Fingerprint, roster.ID(recipient), at)
		}
	}
	m.Traits = slices.Clone(m.Traits)
	for i, t := range m.Traits {
		if t.Report && !m.Reply {
			m.Traits[i].Stamp = g.source.Stamp(g.network, fingerprint.ScopeOf(m).Reported(t), roster.ID(recipient), at)
		}
	}
	return m
}
