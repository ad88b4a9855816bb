package sim

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/sig"
)

func TestRememberedSignaturesAgreeWithRealOnes(t *testing.T) {
	memo, plain := newSignatures(), sig.NewEd25519()
	key, other := sig.FromSeed([32]byte{1}), sig.FromSeed([32]byte{2})
	yes, no := []byte("yes"), []byte("no")
	ours, theirs := memo.Sign(key, yes), plain.Sign(other, yes)
	for range 2 {
		for _, k := range []*sig.PrivateKey{key, other} {
			for _, message := range [][]byte{no, yes} {
				for _, signature := range [][]byte{ours, theirs, ours[1:], make([]byte, sig.SignatureSize)} {
					s := sig.Signed{Key: k.Public(), Message: message, Signature: signature}
					if got := memo.Verify(s); got != plain.Verify(s) {
						t.Errorf("Verify(%x) = %v", s, got)
					}
				}
			}
		}
	}
}

func TestRememberedBeaconsAgreeWithRealOnes(t *testing.T) {
	group, keys, err := beacon.Deal(rand.NewChaCha8([32]byte{}), 3)
	if err != nil {
		t.Fatal(err)
	}
	memo, network := newBeacons(), [32]byte{1}
	sign := func(keeper int, epoch uint64) []byte { return memo.Sign(keys[keeper], network, epoch) }
	for name, shares := range map[string]map[int][]byte{
		"a majority":    {0: sign(0, 1), 1: sign(1, 1)},
		"another":       {1: sign(1, 1), 2: sign(2, 1)},
		"one short":     {0: sign(0, 1)},
		"mixed epochs":  {0: sign(0, 1), 1: sign(1, 2)},
		"a later epoch": {0: sign(0, 2), 1: sign(1, 2)},
		"wrong keeper":  {0: sign(0, 1), 1: sign(2, 1)},
	} {
		value, err := memo.Combine(group, shares)
		if want, wantErr := beacon.BLS.Combine(group, shares); !bytes.Equal(value, want) || (err == nil) != (wantErr == nil) {
			t.Errorf("%s: Combine gives %x, %v, want %x, %v", name, value, err, want, wantErr)
		}
		if got := memo.Verify(group, network, 1, value); got != beacon.BLS.Verify(group, network, 1, value) {
			t.Errorf("%s: Verify = %v", name, got)
		}
		for i, share := range shares {
			if got := memo.VerifyShare(group, i, network, 1, share); got != beacon.BLS.VerifyShare(group, i, network, 1, share) {
				t.Errorf("%s: VerifyShare(%d) = %v", name, i, got)
			}
		}
	}
}
