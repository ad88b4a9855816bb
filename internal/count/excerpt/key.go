package excerpt

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha256"
	"math/big"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// RSA keys are those of RFC 8301, from 1,024 to 4,096 bits. With the usual exponent alone, that bounds the cost of a check.
const (
	minModulusBytes, maxModulusBytes = 128, 512
	exponent                         = 65537
)

// Key is a signer's public key: 32 bytes of Ed25519, or an RSA modulus.
type Key []byte

// NewKey returns false for a key of a kind or size that excerpts do not carry.
func NewKey(public crypto.PublicKey) (Key, bool) {
	switch public := public.(type) {
	case ed25519.PublicKey:
		return Key(public), len(public) == ed25519.PublicKeySize
	case *rsa.PublicKey:
		k := Key(public.N.Bytes())
		return k, public.E == exponent && !k.isEd25519() && k.usable()
	}
	return nil, false
}

func (k Key) isEd25519() bool { return len(k) == ed25519.PublicKeySize }

func (k Key) usable() bool {
	if k.isEd25519() {
		return true
	}
	return len(k) <= maxModulusBytes && (len(k) > minModulusBytes && k[0] != 0 || len(k) == minModulusBytes && k[0] >= 0x80)
}

func (k Key) signatureBytes() int {
	if k.isEd25519() {
		return ed25519.SignatureSize
	}
	return len(k)
}

// asStandard accepts just what crypto/ed25519 does, which takes twice as long.
var asStandard = &voi.Options{Verify: voi.VerifyOptionsStdLib}

// Verify checks a signature by ed25519-sha256 (RFC 8463) or rsa-sha256, whichever the key is for.
func (k Key) Verify(hash [sha256.Size]byte, signature []byte) bool {
	if k.isEd25519() {
		return voi.VerifyWithOptions(voi.PublicKey(k), hash[:], signature, asStandard)
	}
	public := &rsa.PublicKey{N: new(big.Int).SetBytes(k), E: exponent}
	return rsa.VerifyPKCS1v15(public, crypto.SHA256, hash[:], signature) == nil
}
