package change

import (
	"errors"
	"fmt"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Base is a roster version, indexed for making the next. It never changes.
type Base struct {
	Genesis *genesis.Genesis
	Network *sig.Network
	Roster  *roster.Roster
	Policy  *genesis.Policy // whose authorities make the next version

	ids      map[sig.PublicKey]roster.ID
	voteKeys map[voteKeyStart]bool
	earlier  *roster.Choices // set to count as one of the earlierReleases
}

// voteKeyStart is enough of a vote key that nobody can match another's, in a sixth of the memory.
type voteKeyStart [16]byte

// NewBase indexes r.
func NewBase(g *genesis.Genesis, net *sig.Network, r *roster.Roster) *Base {
	b := &Base{
		Genesis: g, Network: net, Roster: r, Policy: r.PolicyUnder(g),
		ids: make(map[sig.PublicKey]roster.ID, r.Len()), voteKeys: make(map[voteKeyStart]bool, r.Len()),
	}
	for _, id := range r.IDs() {
		m, _ := r.Member(id)
		b.ids[m.Key], b.voteKeys[voteKeyStart(m.VoteKey[:])] = id, true
	}
	return b
}

// Find returns the id of the member with this key.
func (b *Base) Find(key sig.PublicKey) (roster.ID, bool) {
	id, ok := b.ids[key]
	return id, ok
}

// Quorum returns how many of a policy's authorities must support a change.
func Quorum(p *genesis.Policy) int { return max(p.Quorum, agree.Quorum(len(p.Authorities))) }

// Check reports why a change to the members does not fit this version. It checks no signature.
func (b *Base) Check(c Change) error {
	id, enrolled := b.Find(c.Key)
	switch c.Kind {
	case Join, Return:
		if c.Card == nil || c.Card.Key != c.Key {
			return errors.New("the applicant's own card is missing")
		}
		return b.checkCard(c.Card)
	case Leave, Drop, Expel, Move, Rekey:
	default:
		return fmt.Errorf("%.40q is not a change to the members", c.Kind)
	}
	if !enrolled {
		return fmt.Errorf("key %.16s is not on roster %d", c.Key, b.Roster.Version)
	}
	switch m, _ := b.Roster.Member(id); {
	case c.Kind == Rekey:
		return b.checkCard(c.Card)
	case c.Kind == Move && c.Address == m.Address:
		return fmt.Errorf("peer %d is at that address already", id)
	case c.Kind == Move:
		return card.CheckAddress(c.Address)
	}
	return nil
}

func (b *Base) checkCard(c *card.Card) error {
	if c == nil || c.Role != card.Peer {
		return errors.New("a peer's card is missing")
	}
	if _, taken := b.Find(c.Key); taken || b.voteKeys[voteKeyStart(c.VoteKey[:])] {
		return fmt.Errorf("a key on the card is on roster %d already", b.Roster.Version)
	}
	return card.CheckAddress(c.Address)
}
