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

// NewGateway refuses a key that is no source's.
func NewGateway(network [32]byte, policy *genesis.Policy, key *sig.PrivateKey, ticketSecret [32]byte) (*Gateway, error) {
	source := slices.Index(policy.Sources, key.Public())
	if source < 0 {
		return nil, fmt.Errorf("key %v is not among the network's sources; have a roster version add its card", key.Public())
	}
	return &Gateway{sig.NewNetwork(network), evidence.Source{Index: source, Key: key, TicketSecret: ticketSecret}}, nil
}

// stamp goes by the policy that the node has in force. A vote can begin or end stamps, or give the source another place.
func (g *Gateway) stamp(key []byte, node *client.Status, at time.Time) []byte {
	if len(node.Schemes) > 0 && !slices.Contains(node.Schemes, evidence.Stamp.String()) {
		return nil
	}
	source := g.source
	if place := slices.Index(node.Sources, source.Key.Public().String()); place >= 0 {
		source.Index = place
	}
	return source.Stamp(g.network, key, roster.ID(node.Peer), at)
}

// stamped signs that each key of a message was delivered to a peer.
func (g *Gateway) stamped(m client.Message, node *client.Status, at time.Time) client.Message {
	m.Keys, m.FamiliarKeys = slices.Clone(m.Keys), slices.Clone(m.FamiliarKeys)
	for _, keys := range [][]client.Key{m.Keys, m.FamiliarKeys} {
		for i, key := range keys {
			keys[i].Stamp = g.stamp(key.Fingerprint, node, at)
		}
	}
	m.Traits = slices.Clone(m.Traits)
	for i, t := range m.Traits {
		if t.Report && !m.Reply {
			m.Traits[i].Stamp = g.stamp(fingerprint.ScopeOf(m).Reported(t), node, at)
		}
	}
	return m
}
