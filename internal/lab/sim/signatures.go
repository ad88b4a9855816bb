package sim

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
)

// signatures is a sig.Backend that makes real signatures only where a client sees
// them, and so the checker verifies them: on receipts and tallies. The rest are sigtest's.
type signatures struct {
	sigtest.Backend
	real sig.Backend
	made map[[32]byte]bool // nobody can forge the others
}

func newSignatures() *signatures {
	return &signatures{real: sig.NewEd25519(), made: map[[32]byte]bool{}}
}

func seenByClients(message []byte) bool {
	return bytes.HasPrefix(message, []byte("tallyfold/v1/receipt\x00")) || bytes.HasPrefix(message, []byte("tallyfold/v1/tally\x00"))
}

func nameOf(s sig.Signed) [32]byte {
	return sha256.Sum256(append(append(append(make([]byte, 0, 256), s.Key[:]...), s.Signature...), s.Message...))
}

func (m *signatures) Sign(k *sig.PrivateKey, message []byte) []byte {
	if !seenByClients(message) {
		return m.Backend.Sign(k, message)
	}
	signature := m.real.Sign(k, message)
	m.made[nameOf(sig.Signed{Key: k.Public(), Message: message, Signature: signature})] = true
	return signature
}

func (m *signatures) Verify(s sig.Signed) bool {
	if !seenByClients(s.Message) {
		return m.Backend.Verify(s)
	}
	return len(s.Signature) == sig.SignatureSize && m.made[nameOf(s)]
}

func (m *signatures) VerifyAll(batch []sig.Signed) bool {
	return !slices.ContainsFunc(batch, func(s sig.Signed) bool { return !m.Verify(s) })
}
