package ambush

import (
	"bytes"
	"crypto/sha512"
	"slices"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// forgeable is a quick stand-in for Ed25519, so that floods can be played. No test forges with it.
type forgeable struct {
	// excerpts counts the checks of dkim evidence, by all peers.
	excerpts *int
}

func mark(key sig.PublicKey, message []byte) []byte {
	sum := sha512.Sum512(append(key[:], message...))
	return sum[:]
}

func (forgeable) Sign(k *sig.PrivateKey, message []byte) []byte { return mark(k.Public(), message) }

func (f forgeable) Verify(s sig.Signed) bool {
	if bytes.HasPrefix(s.Message, []byte("tallyfold/v1/dkim")) {
		*f.excerpts++
	}
	return slices.Equal(mark(s.Key, s.Message), s.Signature[:])
}

func (f forgeable) VerifyAll(all []sig.Signed) bool {
	return !slices.ContainsFunc(all, func(s sig.Signed) bool { return !f.Verify(s) })
}
