package beacon

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// Suite is the beacon's arithmetic. BLS is the real one; the simulator may wrap it.
type Suite interface {
	// Sign returns k's share of the epoch's value.
	Sign(k KeyShare, network [32]byte, epoch uint64) []byte
	// VerifyShare reports whether share is keeper index's for the epoch.
	VerifyShare(g Group, index int, network [32]byte, epoch uint64, share []byte) bool
	// Combine interpolates the Threshold shares of lowest index. One false share
	// gives an error or a false value, so Verify the result, and turn to
	// VerifyShare if either fails.
	Combine(g Group, shares map[int][]byte) ([]byte, error)
	// Verify reports whether value is the epoch's. One string of bytes is.
	Verify(g Group, network [32]byte, epoch uint64, value []byte) bool
}

// BLS is the Suite over BLS12-381. It has no state.
var BLS Suite = bls12381{}

type bls12381 struct{}

func (bls12381) Sign(k KeyShare, network [32]byte, epoch uint64) []byte {
	point := epochPoint(network, epoch)
	share := point.ScalarMultiplication(&point, k.scalar()).Bytes()
	return share[:]
}

func (bls12381) VerifyShare(g Group, index int, network [32]byte, epoch uint64, share []byte) bool {
	return index >= 0 && verifyAt(g, index+1, network, epoch, share)
}

func (bls12381) Verify(g Group, network [32]byte, epoch uint64, value []byte) bool {
	return verifyAt(g, 0, network, epoch, value)
}

func (bls12381) Combine(g Group, shares map[int][]byte) ([]byte, error) {
	if len(shares) < g.Threshold() {
		return nil, fmt.Errorf("beacon: %d shares, and a value takes %d", len(shares), g.Threshold())
	}
	indices := slices.Sorted(maps.Keys(shares))[:g.Threshold()]
	points := make([]bls.G1Affine, len(indices))
	for i, index := range indices {
		var ok bool
		if points[i], ok = parseSignature(shares[index]); !ok || index < 0 || index >= g.Keepers() {
			return nil, fmt.Errorf("beacon: share %d is malformed", index)
		}
	}
	var sum bls.G1Affine
	if _, err := sum.MultiExp(points, lagrangeAtZero(indices), ecc.MultiExpConfig{NbTasks: 1}); err != nil {
		return nil, fmt.Errorf("beacon: combine: %w", err)
	}
	value := sum.Bytes()
	return value[:], nil
}

// lagrangeAtZero returns the weights that take a polynomial's values at each
// index+1 to its value at 0.
func lagrangeAtZero(indices []int) []fr.Element {
	xs := make([]fr.Element, len(indices))
	product := fr.One()
	for i, index := range indices {
		product.Mul(&product, xs[i].SetUint64(uint64(index)+1))
	}
	denominators := slices.Clone(xs)
	for i := range xs {
		for j := range xs {
			if j != i {
				var difference fr.Element
				denominators[i].Mul(&denominators[i], difference.Sub(&xs[j], &xs[i]))
			}
		}
	}
	weights := fr.BatchInvert(denominators)
	for i := range weights {
		weights[i].Mul(&weights[i], &product)
	}
	return weights
}

func verifyAt(g Group, x int, network [32]byte, epoch uint64, signature []byte) bool {
	point, ok := parseSignature(signature)
	if !ok {
		return false
	}
	key, ok := g.keyAt(x)
	if !ok {
		return false
	}
	_, _, _, generator := bls.Generators()
	ok, err := bls.PairingCheck(
		[]bls.G1Affine{*point.Neg(&point), epochPoint(network, epoch)},
		[]bls.G2Affine{generator, key})
	return ok && err == nil
}

// parseSignature accepts only the compressed form of a point in the subgroup.
// A second encoding of one value would let a relay choose between two beacons.
func parseSignature(data []byte) (point bls.G1Affine, ok bool) {
	if len(data) != Size {
		return point, false
	}
	_, err := point.SetBytes(data)
	return point, err == nil && point.Bytes() == [Size]byte(data)
}

func epochPoint(network [32]byte, epoch uint64) bls.G1Affine {
	const suite = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
	message := append([]byte("tallyfold/v1/beacon\x00"), network[:]...)
	point, err := bls.HashToG1(binary.BigEndian.AppendUint64(message, epoch), []byte(suite))
	if err != nil {
		panic(fmt.Sprintf("beacon: the constant hash-to-curve suite was refused: %v", err))
	}
	return point
}
