package sig

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"io"
	"math/big"
	"slices"
	"sync"
)

// PublicKey is an Ed25519 public key. Its text form is hex.
type PublicKey [32]byte

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText writes the key in hex.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads a key in hex.
func (k *PublicKey) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != len(k) {
		return fmt.Errorf("public key %.80q is not 64 hex digits", text)
	}
	*k = PublicKey(b)
	return nil
}

// PrivateKey is an Ed25519 private key, and the BLS key that follows from the same
// seed. It is safe for concurrent use.
type PrivateKey struct {
	pair [ed25519.PrivateKeySize]byte
	// The BLS key is costly to derive, and many keys never vote.
	voteSecret func() *big.Int
	voteKey    func() VoteKey
}

// Generate makes a key from the next 32 bytes of rand.
func Generate(rand io.Reader) (*PrivateKey, error) {
	var seed [ed25519.SeedSize]byte
	if _, err := io.ReadFull(rand, seed[:]); err != nil {
		return nil, fmt.Errorf("generate a key: %w", err)
	}
	return FromSeed(seed), nil
}

// FromSeed returns the key with this RFC 8032 seed.
func FromSeed(seed [32]byte) *PrivateKey {
	k := &PrivateKey{pair: [ed25519.PrivateKeySize]byte(ed25519.NewKeyFromSeed(seed[:]))}
	k.voteSecret = sync.OnceValue(func() *big.Int { return keyGen(seed[:]) })
	k.voteKey = sync.OnceValue(func() VoteKey { return voteKeyOf(k.voteSecret()) })
	return k
}

// Seed returns the secret from which FromSeed makes the key again.
func (k *PrivateKey) Seed() [32]byte { return [32]byte(k.pair[:32]) }

// Public returns the key's public half.
func (k *PrivateKey) Public() PublicKey { return PublicKey(k.pair[32:]) }

// Std returns the key in the standard library's form, for TLS.
func (k *PrivateKey) Std() ed25519.PrivateKey { return slices.Clone(k.pair[:]) }

// String names the key by its public half, so that no log shows the secret.
func (k *PrivateKey) String() string { return "private key of " + k.Public().String() }
