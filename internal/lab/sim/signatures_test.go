package sim

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/sig"
)

func TestRememberedSignaturesAgreeWithRealOnes(t *testing.T) {
	t.Parallel()
	memo, plain := newSignatures(), sig.NewEd25519()
	key, other := sig.FromSeed([32]byte{1}), sig.FromSeed([32]byte{2})
	yes, no := slices.Concat(realPrefixes[0], []byte("yes")), slices.Concat(realPrefixes[0], []byte("no"))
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
