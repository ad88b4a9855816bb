package card

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

func peer(t *testing.T, name byte) Card {
	c, err := New(sig.FromSeed([32]byte{name}), Peer, "mx.example.org:7400")
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// withVoteKey returns name's card with another vote key and proof, truly signed.
func withVoteKey(t *testing.T, name byte, key sig.VoteKey, possession []byte) Card {
	c := peer(t, name)
	c.VoteKey, c.Possession = key, possession
	c.Proof = anyNetwork.Sign(sig.FromSeed([32]byte{name}), domain, c.body())
	return c
}

func TestACardMustProvePossession(t *testing.T) {
	a, b := peer(t, 'a'), peer(t, 'b')
	if _, err := DecodeAll(EncodeAll([]Card{a, b})); err != nil {
		t.Error(err)
	}
	_, err := DecodeAll(EncodeAll([]Card{a, withVoteKey(t, 'b', a.VoteKey, b.Possession)}))
	if err == nil || !strings.Contains(err.Error(), "line 2: the card does not prove possession") {
		t.Errorf("got %v", err)
	}
}

func TestCheckRoster(t *testing.T) {
	of := func(cards ...Card) *roster.Roster {
		var members []roster.Member
		for i, c := range cards {
			members = append(members, c.Member(roster.ID(i)))
		}
		r, err := roster.New(roster.Header{}, members)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	a, b := peer(t, 'a'), peer(t, 'b')
	copied := withVoteKey(t, 'b', a.VoteKey, a.Possession)
	for _, tc := range []struct {
		name        string
		r, previous *roster.Roster
		cards       []Card
		want        string
	}{
		{"founders", of(a, b), nil, []Card{b, a}, ""},
		{"a founder without a card", of(a, b), nil, []Card{b}, "keys of peer 0"},
		{"a newcomer", of(a, b), of(a), []Card{b}, ""},
		{"a newcomer without a card", of(a, b), of(a), nil, "keys of peer 1"},
		{"a vote key that is not the card's", of(a, withVoteKey(t, 'b', sig.VoteKey{1}, nil)), of(a), []Card{b}, "keys of peer 1"},
		{"a vote key changed in passing", of(withVoteKey(t, 'a', sig.VoteKey{1}, nil)), of(a), nil, "keys of peer 0"},
		{"a copied vote key", of(a, copied), of(a), []Card{copied}, "the same vote key"},
	} {
		err := CheckRoster(tc.r, tc.previous, tc.cards)
		if (err == nil) != (tc.want == "") || err != nil && !strings.Contains(err.Error(), tc.want) {
			t.Errorf("%s: got %v, want %q", tc.name, err, tc.want)
		}
	}
}
