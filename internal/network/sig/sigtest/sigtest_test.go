package sigtest

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/sig"
)

var (
	body    = []byte("body")
	a, b, c = sig.FromSeed([32]byte{'a'}), sig.FromSeed([32]byte{'b'}), sig.FromSeed([32]byte{'c'})
)

// both runs a test on the stand-in and on the real backend, which must answer alike.
func both(t *testing.T, test func(*testing.T, *sig.Network)) {
	t.Run("sigtest", func(t *testing.T) { test(t, sig.NewNetworkWith([32]byte{1}, Backend{})) })
	t.Run("real", func(t *testing.T) { test(t, sig.NewNetwork([32]byte{1})) })
}

func TestSignatures(t *testing.T) {
	both(t, func(t *testing.T, net *sig.Network) {
		s := net.Sign(a, "test", body)
		got := net.VerifyEach([]sig.Claim{
			{Key: a.Public(), Domain: "test", Body: body, Signature: s},
			{Key: b.Public(), Domain: "test", Body: body, Signature: s},
			{Key: a.Public(), Domain: "other", Body: body, Signature: s},
			{Key: a.Public(), Domain: "test", Signature: s},
			{Key: a.Public(), Domain: "test", Body: body, Signature: s[:32]},
		})
		if len(s) != sig.SignatureSize || !slices.Equal(got, []bool{true, false, false, false, false}) {
			t.Errorf("%d bytes, and %v", len(s), got)
		}
	})
}

func TestVotes(t *testing.T) {
	both(t, func(t *testing.T, net *sig.Network) {
		keys := func(of ...*sig.PrivateKey) (keys []sig.VoteKey) {
			for _, k := range of {
				keys = append(keys, net.VoteKey(k))
			}
			return keys
		}
		sum := func(votes ...[]byte) []byte {
			aggregate, ok := net.Aggregate(votes)
			if !ok || len(aggregate) != sig.VoteSize {
				t.Fatalf("true votes gave %x, %v", aggregate, ok)
			}
			return aggregate
		}
		va, vb, vc := net.Vote(a, "test", body), net.Vote(b, "test", body), net.Vote(c, "test", body)
		for _, tc := range []struct {
			name      string
			keys      []sig.VoteKey
			aggregate []byte
			want      bool
		}{
			{"one vote", keys(a), va, true},
			{"in any order", keys(b, a), sum(va, vb), true},
			{"a sum of sums", keys(a, b, c), sum(sum(va, vb), vc), true},
			{"a vote short", keys(a, b, c), sum(va, vb), false},
			{"a vote over", keys(a, b), sum(va, vb, vc), false},
			{"another signer", keys(a, c), sum(va, vb), false},
			{"one vote twice", keys(a, b), sum(va, va), false},
			{"one for another body", keys(a, b), sum(va, net.Vote(b, "test", nil)), false},
			{"another domain", keys(a), net.Vote(a, "other", body), false},
			{"no keys", nil, make([]byte, sig.VoteSize), false},
			{"no aggregate", keys(a), nil, false},
			{"too long", keys(a), append(slices.Clone(va), 0), false},
			{"a false key", []sig.VoteKey{{1}}, va, false},
		} {
			if got := net.VerifyVotes(sig.SignersOf(tc.keys...), "test", body, tc.aggregate); got != tc.want {
				t.Errorf("%s: got %v", tc.name, got)
			}
		}
		for _, votes := range [][][]byte{nil, {va, nil}, {va, vb[1:]}} {
			if _, ok := net.Aggregate(votes); ok {
				t.Errorf("aggregated %x", votes)
			}
		}
	})
}
