package beacon

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/big"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/polynomial"
)

const keyShareSize = 32 + 4 + fr.Bytes

// KeyShare is one keeper's secret part of a beacon key.
type KeyShare struct {
	Group  [32]byte // the Group's digest
	Index  int      // the keeper's place in the roster's Keepers
	Secret [32]byte // a scalar, big-endian
}

// Encode returns the share's bytes, which are secret.
func (k KeyShare) Encode() []byte {
	return append(binary.BigEndian.AppendUint32(k.Group[:], uint32(k.Index)), k.Secret[:]...)
}

// DecodeKeyShare reads what Encode wrote.
func DecodeKeyShare(data []byte) (KeyShare, error) {
	if len(data) != keyShareSize {
		return KeyShare{}, fmt.Errorf("beacon: a key share has %d bytes, not %d", keyShareSize, len(data))
	}
	index := binary.BigEndian.Uint32(data[32:])
	if index >= MaxKeepers {
		return KeyShare{}, fmt.Errorf("beacon: no group has a keeper %d", index)
	}
	return KeyShare{Group: [32]byte(data), Index: int(index), Secret: [32]byte(data[36:])}, nil
}

// Fits reports whether k is a true share of g.
func (k KeyShare) Fits(g Group) bool {
	want, ok := g.keyAt(k.Index + 1)
	return ok && k.Index >= 0 && k.Group == g.Digest() &&
		new(bls.G2Affine).ScalarMultiplicationBase(k.scalar()).Equal(&want)
}

func (k KeyShare) scalar() *big.Int { return new(big.Int).SetBytes(k.Secret[:]) }

// Deal makes a key and splits it among keepers. A dealer who keeps the shares
// knows every future value; package ceremony makes a key that nobody knows.
func Deal(rand io.Reader, keepers int) (Group, []KeyShare, error) {
	if keepers < 1 || keepers > MaxKeepers {
		return Group{}, nil, fmt.Errorf("beacon: cannot deal to %d keepers, only to 1 to %d", keepers, MaxKeepers)
	}
	secret := make(polynomial.Polynomial, Threshold(keepers))
	for i := range secret {
		var wide [2 * fr.Bytes]byte // wide enough to reduce without bias
		if _, err := io.ReadFull(rand, wide[:]); err != nil {
			return Group{}, nil, fmt.Errorf("beacon: deal: %w", err)
		}
		secret[i].SetBytes(wide[:])
	}
	values := make([]fr.Element, keepers+1)
	for x := range values {
		values[x] = secret.Eval(new(fr.Element).SetUint64(uint64(x)))
	}
	_, _, _, generator := bls.Generators()
	group, err := newGroup(bls.BatchScalarMultiplicationG2(&generator, values))
	shares := make([]KeyShare, keepers)
	for i := range shares {
		shares[i] = KeyShare{Group: group.Digest(), Index: i, Secret: values[i+1].Bytes()}
	}
	return group, shares, err
}
