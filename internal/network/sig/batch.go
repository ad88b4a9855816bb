package sig

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// maxBatch bounds the memory of a check, and what one false signature wastes. Larger batches are hardly cheaper.
const maxBatch = 1024

// weightBytes is the size of the secret weights, without which two false signatures could cancel.
const weightBytes = 16

// An equation is ZIP-215's for a batch: [8](Σ z·R + Σ z·k·A - (Σ z·s)·B) = 0. The library's has a
// term A for each signature. Stamps share a few keys, so this has one for each key, which halves the work.
type equation struct {
	points  []curve.EdwardsPoint
	weights []scalar.Scalar
	termOf  map[PublicKey]int
	decoded map[PublicKey]*curve.EdwardsPoint
	hashed  []byte
}

var equations = sync.Pool{New: func() any {
	return &equation{termOf: map[PublicKey]int{}, decoded: map[PublicKey]*curve.EdwardsPoint{}}
}}

// allHold reports whether every signature of at most maxBatch holds.
func allHold(batch []Signed) bool {
	e := equations.Get().(*equation)
	defer equations.Put(e)
	e.points, e.weights = append(e.points[:0], *curve.ED25519_BASEPOINT_POINT), append(e.weights[:0], scalar.Scalar{})
	clear(e.termOf)

	secret := make([]byte, weightBytes*len(batch))
	rand.Read(secret)
	for i := range batch {
		if !e.add(&batch[i], secret[i*weightBytes:][:weightBytes]) {
			return false
		}
	}
	points, weights := make([]*curve.EdwardsPoint, len(e.points)), make([]*scalar.Scalar, len(e.points))
	for i := range points {
		points[i], weights[i] = &e.points[i], &e.weights[i]
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(weights, points).IsSmallOrder()
}

// add returns false for a signature or key that is malformed.
func (e *equation) add(signed *Signed, weight []byte) bool {
	if len(signed.Signature) != SignatureSize {
		return false
	}
	var s, k, z scalar.Scalar
	r := signed.Signature[:curve.CompressedPointSize]
	if _, err := s.SetCanonicalBytes(signed.Signature[len(r):]); err != nil {
		return false
	}
	term, known := e.termOf[signed.Key]
	if !known {
		if term = len(e.points); !e.addKey(signed.Key) {
			return false
		}
		e.termOf[signed.Key] = term
	}
	e.hashed = append(append(append(e.hashed[:0], r...), signed.Key[:]...), signed.Message...)
	challenge := sha512.Sum512(e.hashed)
	var bits [scalar.ScalarSize]byte
	copy(bits[:], weight)
	_, _ = k.SetBytesModOrderWide(challenge[:]) // Both fail only on a wrong length.
	_, _ = z.SetBits(bits[:])

	e.weights[0].Sub(&e.weights[0], s.Mul(&s, &z))
	e.weights[term].Add(&e.weights[term], k.Mul(&k, &z))
	return e.addTerm(r, z)
}

func (e *equation) addKey(key PublicKey) bool {
	if point := e.decoded[key]; point != nil {
		e.points, e.weights = append(e.points, *point), append(e.weights, scalar.Scalar{})
		return true
	}
	if !e.addTerm(key[:], scalar.Scalar{}) {
		return false
	}
	if len(e.decoded) == maxExpandedKeys {
		clear(e.decoded)
	}
	e.decoded[key] = new(e.points[len(e.points)-1])
	return true
}

func (e *equation) addTerm(compressed []byte, weight scalar.Scalar) bool {
	e.points, e.weights = append(e.points, curve.EdwardsPoint{}), append(e.weights, weight)
	_, err := e.points[len(e.points)-1].SetCompressedY((*curve.CompressedEdwardsY)(compressed))
	return err == nil
}
