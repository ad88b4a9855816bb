package card

import (
	"bytes"
	"fmt"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/plaintext"
)

// EncodeAll returns cards one to a line, as they go to the authorities with a draft.
func EncodeAll(cards []Card) []byte {
	var data []byte
	for _, c := range cards {
		data = append(data, c.Encode()...)
	}
	return data
}

// DecodeAll reads cards, one to a line, and checks their proofs.
func DecodeAll(data []byte) ([]Card, error) {
	var cards []Card
	number := 0
	for line := range bytes.Lines(plaintext.Decode(data)) {
		if number++; len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		c, err := Decode(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		cards = append(cards, c)
	}
	return cards, nil
}

// CheckRoster reports whether each member of r has the keys that it had in previous,
// or those on one of the decoded cards. It checks new addresses too. previous is nil for version 1.
//
// Rosters carry no proofs of possession, so this is all that keeps out a vote key
// that was made to cancel others. A proof can be copied, so no two may be the same.
func CheckRoster(r, previous *roster.Roster, cards []Card) error {
	type keys struct {
		key     sig.PublicKey
		voteKey sig.VoteKey
	}
	proved := map[keys]bool{}
	for _, c := range cards {
		if c.Role == Peer {
			proved[keys{c.Key, c.VoteKey}] = true
		}
	}
	owners := map[sig.VoteKey]roster.ID{}
	for _, m := range r.Members() {
		if !proved[keys{m.Key, m.VoteKey}] && !keepsKeys(m, previous) {
			return fmt.Errorf("no card proves the keys of peer %d", m.ID)
		}
		if err := CheckAddress(m.Address); err != nil && !keepsAddress(m, previous) {
			return fmt.Errorf("peer %d: %w", m.ID, err)
		}
		if owner, taken := owners[m.VoteKey]; taken {
			return fmt.Errorf("peers %d and %d have the same vote key", owner, m.ID)
		}
		owners[m.VoteKey] = m.ID
	}
	return nil
}

func keepsKeys(m roster.Member, previous *roster.Roster) bool {
	if previous == nil {
		return false
	}
	before, was := previous.Member(m.ID)
	return was && before.Key == m.Key && before.VoteKey == m.VoteKey
}

func keepsAddress(m roster.Member, previous *roster.Roster) bool {
	if previous == nil {
		return false
	}
	before, was := previous.Member(m.ID)
	return was && before.Address == m.Address
}
