package sig

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
)

// DrawSize is the length of a Draw in bytes.
const DrawSize = ecvrf.ProofSize

// Draw is a random value with the proof that it is the only one that a key can
// give for a message. Nobody else can foresee it. It is the verifiable random
// function ECVRF-EDWARDS25519-SHA512-ELL2 of RFC 9381, under the Ed25519 key.
//
// Sharing the key is safe because the two schemes never share a nonce: a draw's
// comes from 32 bytes, and every message that Ed25519 signs is longer.
type Draw [DrawSize]byte

// Draw returns k's draw for body in domain d. Draws are too rare to need a Backend.
func (n *Network) Draw(k *PrivateKey, d Domain, body []byte) Draw {
	return Draw(ecvrf.Prove(k.pair[:], n.message(d, body)))
}

// VerifyDraw reports whether draw is k's for body in domain d.
func (n *Network) VerifyDraw(k PublicKey, d Domain, body []byte, draw Draw) bool {
	ok, _ := ecvrf.Verify(k[:], draw[:], n.message(d, body))
	return ok
}

// Value returns the random value of a draw that has been verified.
func (d Draw) Value() []byte {
	value, _ := ecvrf.ProofToHash(d[:]) // It fails only for a draw that VerifyDraw refuses.
	return value
}
