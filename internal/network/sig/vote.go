package sig

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"slices"

	//lint:ignore SA1019 It deprecates all pairings, as not post-quantum. The protocol fixes this curve.
	circl "github.com/cloudflare/circl/ecc/bls12381"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// VoteSize is the length in bytes of a vote, and of an aggregate of any number of votes.
const VoteSize = 48

// The ciphersuite of draft-irtf-cfrg-bls-signature: minimal signature size, with proofs of possession.
const (
	voteSuite       = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	possessionSuite = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

// VoteKey is a BLS12-381 public key: a compressed point of G2. Its text form is hex.
type VoteKey [96]byte

func (k VoteKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText writes the key in hex.
func (k VoteKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads a key in hex.
func (k *VoteKey) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != len(k) {
		return fmt.Errorf("vote key %.80q is not 192 hex digits", text)
	}
	*k = VoteKey(b)
	return nil
}

// VoteKey returns the public key that checks k's votes.
func (k *PrivateKey) VoteKey() VoteKey { return k.voteKey() }

// ProvePossession shows that k's owner knows the secret of its vote key. It names k, so that nobody can copy it to another.
func (k *PrivateKey) ProvePossession() []byte { return signPoint(k, k.VoteKey().heldBy(k.Public())) }

// VerifyPossession reports whether proof shows that someone knows the key's secret, and means it for owner.
// A key without one may be made from other peers' keys, so as to forge their votes.
func (k VoteKey) VerifyPossession(owner PublicKey, proof []byte) bool {
	var key bls.G2Affine
	point, sound := decodeSignature(proof)
	sound = sound && decodePoint(k[:], &key) && !key.IsInfinity() && key.IsInSubGroup()
	return sound && pairingsHold(point, []bls.G1Affine{k.heldBy(owner)}, []bls.G2Affine{key})
}

func (k VoteKey) heldBy(owner PublicKey) bls.G1Affine {
	return hashToPoint(append(k[:], owner[:]...), possessionSuite)
}

// keyGen is the standard's KeyGen, with an empty key_info.
func keyGen(seed []byte) *big.Int {
	const length = 48
	salt, secret := []byte("BLS-SIG-KEYGEN-SALT-"), new(big.Int)
	material := append(bytes.Clone(seed), 0)
	for secret.Sign() == 0 {
		hashed := sha256.Sum256(salt)
		salt = hashed[:]
		expanded, err := hkdf.Key(sha256.New, material, salt, string([]byte{0, length}), length)
		if err != nil {
			panic(fmt.Sprintf("sig: HKDF refused a constant length: %v", err))
		}
		secret.Mod(secret.SetBytes(expanded), fr.Modulus())
	}
	return secret
}

func voteKeyOf(secret *big.Int) VoteKey {
	return new(bls.G2Affine).ScalarMultiplicationBase(secret).Bytes()
}

// blsVotes is the half of the real Backend that deals with votes.
type blsVotes struct{ keySums }

func (*blsVotes) VoteKey(k *PrivateKey) VoteKey { return k.VoteKey() }

func (*blsVotes) Vote(k *PrivateKey, message []byte) []byte {
	return signPoint(k, hashToPoint(message, voteSuite))
}

func (*blsVotes) Aggregate(votes [][]byte) ([]byte, bool) {
	if len(votes) == 0 {
		return nil, false
	}
	var sum bls.G1Jac
	for _, vote := range votes {
		var point bls.G1Affine
		if len(vote) != VoteSize || !decodePoint(vote, &point) {
			return nil, false
		}
		sum.AddMixed(&point)
	}
	aggregate := new(bls.G1Affine).FromJacobian(&sum).Bytes()
	return aggregate[:], true
}

func (b *blsVotes) VerifyVotes(by Signers, message, aggregate []byte) bool {
	return b.VerifyAllVotes([]Voted{{by, message, aggregate}})
}

// VerifyAllVotes checks one sum of the equations. Each but the first has a secret weight, or two false aggregates could cancel.
// Those of the same signers share a pairing. A sum of keys is in the subgroup, as each key's proof of possession has shown that it is.
func (b *blsVotes) VerifyAllVotes(batch []Voted) bool {
	var sum bls.G1Affine
	var messages []bls.G1Affine
	var keys []bls.G2Affine
	for i, v := range batch {
		key, ok := b.sumOf(v.By)
		point, sound := decodeSignature(v.Aggregate)
		if !ok || !sound || key.IsInfinity() {
			return false
		}
		message := hashToPoint(v.Message, voteSuite)
		if i > 0 {
			secret := [9]byte{1} // and 64 random bits
			rand.Read(secret[1:])
			weight := new(big.Int).SetBytes(secret[:])
			point.ScalarMultiplication(&point, weight)
			message.ScalarMultiplication(&message, weight)
		}
		sum.Add(&sum, &point)
		if same := slices.Index(keys, key); same >= 0 {
			messages[same].Add(&messages[same], &message)
		} else {
			messages, keys = append(messages, message), append(keys, key)
		}
	}
	return pairingsHold(sum, messages, keys)
}

// decodePoint reads a compressed point on the curve. It leaves the costly check of
// the subgroup to decodeSignature, which makes it once, on the sum.
func decodePoint[P bls.G1Affine | bls.G2Affine](data []byte, point *P) bool {
	return bls.NewDecoder(bytes.NewReader(data), bls.NoSubgroupChecks()).Decode(point) == nil
}

func hashToPoint(message []byte, suite string) bls.G1Affine {
	point, err := bls.HashToG1(message, []byte(suite))
	if err != nil {
		panic(fmt.Sprintf("sig: the constant hash-to-curve suite was refused: %v", err))
	}
	return point
}

// signPoint multiplies by CIRCL, which unlike gnark-crypto takes the same time for every secret.
func signPoint(k *PrivateKey, message bls.G1Affine) []byte {
	var secret circl.Scalar
	var point circl.G1
	raw := message.RawBytes()
	if err := errors.Join(secret.UnmarshalBinary(k.voteSecret().FillBytes(make([]byte, circl.ScalarSize))), point.SetBytes(raw[:])); err != nil {
		panic(fmt.Sprintf("sig: our own secret or hash was refused: %v", err))
	}
	point.ScalarMult(&secret, &point)
	return point.BytesCompressed()
}

// decodeSignature makes the standard's checks of a signature, all but the pairing.
func decodeSignature(signature []byte) (point bls.G1Affine, sound bool) {
	sound = len(signature) == VoteSize && decodePoint(signature, &point) && point.IsInSubGroup()
	return point, sound
}

// pairingsHold says whether a signature is the sum of each key's on its message.
func pairingsHold(signature bls.G1Affine, messages []bls.G1Affine, keys []bls.G2Affine) bool {
	_, _, _, generator := bls.Generators()
	ok, err := bls.PairingCheck(append(messages, *signature.Neg(&signature)), append(keys, generator))
	return ok && err == nil
}
