package sig

import (
	"crypto/ed25519"
	"slices"
	"testing"
)

var (
	net        = NewNetwork([32]byte{1})
	alice, bob = FromSeed([32]byte{'a'}), FromSeed([32]byte{'b'})
	body       = []byte("body")
)

func TestSignedBytesAreAsDocumented(t *testing.T) {
	message := slices.Concat([]byte("tallyfold/v1/test\x00"), net.ID[:], body)
	if key := alice.Public(); !ed25519.Verify(key[:], message, net.Sign(alice, "test", body)) {
		t.Error("the standard library refuses the signature")
	}
}

func TestSingleAndBatchChecksAgree(t *testing.T) {
	signature := net.Sign(alice, "test", body)
	good := Claim{alice.Public(), "test", body, signature}
	for _, tc := range []struct {
		name  string
		claim Claim
		want  bool
	}{
		{"true", good, true},
		{"another key", Claim{bob.Public(), "test", body, signature}, false},
		{"another domain", Claim{alice.Public(), "tes", body, signature}, false},
		{"another body", Claim{alice.Public(), "test", nil, signature}, false},
		{"another network", Claim{alice.Public(), "test", body, NewNetwork([32]byte{2}).Sign(alice, "test", body)}, false},
		{"no signature", Claim{alice.Public(), "test", body, nil}, false},
		{"too long", Claim{alice.Public(), "test", body, append(signature[:64:64], 0)}, false},
		{"key off the curve", Claim{PublicKey{2}, "test", body, signature}, false},
		{"small order, which ZIP-215 allows", Claim{PublicKey{}, "test", body, make([]byte, 64)}, true},
	} {
		c := tc.claim
		single := net.Verify(c.Key, c.Domain, c.Body, c.Signature)
		all := net.VerifyAll([]Claim{good, c})
		each := slices.Concat(net.VerifyEach([]Claim{good, c}), net.VerifyEach([]Claim{c}))
		if single != tc.want || all != tc.want || !slices.Equal(each, []bool{true, tc.want, tc.want}) {
			t.Errorf("%s: Verify = %v, VerifyAll = %v, VerifyEach = %v; want %v", tc.name, single, all, each, tc.want)
		}
	}
}

func FuzzVerify(f *testing.F) {
	good := Claim{bob.Public(), "test", body, net.Sign(bob, "test", body)}
	f.Add(good.Key.String(), good.Signature)
	f.Fuzz(func(t *testing.T, text string, signature []byte) {
		var key PublicKey
		if key.UnmarshalText([]byte(text)) != nil {
			return
		}
		if net.Verify(key, "test", body, signature) != net.VerifyAll([]Claim{good, {key, "test", body, signature}}) {
			t.Error("single and batch checks disagree")
		}
	})
}
