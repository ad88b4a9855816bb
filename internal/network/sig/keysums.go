package sig

import (
	"math/bits"
	"slices"
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// Voters is those who sign one thing after another, such as a jury. Nearly the same ones sign each time,
// so it keeps the last sum of their keys, and only the keys that differ are looked at.
type Voters struct {
	size  int
	keyOf func(rank int) VoteKey

	mu   sync.Mutex
	last Signers
	sum  bls.G2Jac
	// points has, by rank, the keys that have been needed. To look one up again would cost about as much as adding it.
	points []*bls.G2Affine
}

// NewVoters takes a function that always gives the same key for a rank. The keys must come
// from a roster, whose authorities have checked their proofs of possession.
func NewVoters(size int, keyOf func(rank int) VoteKey) *Voters {
	return &Voters{size: size, keyOf: keyOf, points: make([]*bls.G2Affine, size)}
}

// Signers is some of a Voters.
type Signers struct {
	of   *Voters
	bits []byte
}

// Some returns those whose bits are set: rank r is bit r%8 of byte r/8. Bits beyond the last rank mean nothing.
func (v *Voters) Some(set []byte) Signers {
	s := Signers{v, make([]byte, v.size/8+1)}
	copy(s.bits, set)
	s.bits[v.size/8] &= 1<<(v.size%8) - 1
	return s
}

// SignersOf is for keys that sign together only once.
func SignersOf(keys ...VoteKey) Signers {
	return NewVoters(len(keys), func(rank int) VoteKey { return keys[rank] }).Some(slices.Repeat([]byte{0xff}, len(keys)/8+1))
}

// Len returns how many they are.
func (s Signers) Len() (n int) {
	for _, b := range s.bits {
		n += bits.OnesCount8(b)
	}
	return n
}

// Keys yields their keys, by rank.
func (s Signers) Keys(yield func(VoteKey) bool) {
	s.ranks(func(rank int) bool { return yield(s.of.keyOf(rank)) })
}

func (s Signers) ranks(yield func(int) bool) {
	for i, b := range s.bits {
		for ; b != 0; b &= b - 1 {
			if !yield(8*i + bits.TrailingZeros8(b)) {
				return
			}
		}
	}
}

func (s Signers) without(others Signers) Signers {
	s.bits = slices.Clone(s.bits)
	for i := range min(len(s.bits), len(others.bits)) {
		s.bits[i] &^= others.bits[i]
	}
	return s
}

// keysPerGeneration is half the bound on decoded vote keys, which take about 350
// bytes each. It holds all of an epoch's jurors at 400,000 peers.
const keysPerGeneration = 4096

// keySums adds vote keys up. A key is kept decoded while it is used once in each generation.
type keySums struct {
	mu         sync.Mutex
	young, old map[VoteKey]*bls.G2Affine
}

func (s *keySums) sumOf(signers Signers) (key bls.G2Affine, ok bool) {
	v := signers.of
	v.mu.Lock()
	defer v.mu.Unlock()
	sum, joined, left := v.sum, signers.without(v.last), v.last.without(signers)
	if joined.Len()+left.Len() >= signers.Len() {
		sum, joined, left = bls.G2Jac{}, signers, Signers{}
	}
	if !s.add(sum.Neg(&sum), left) || !s.add(sum.Neg(&sum), joined) {
		return key, false
	}
	if 4*signers.Len() >= v.last.Len() { // One committee's votes are no start for the next certificate.
		v.last, v.sum = signers, sum
	}
	return *key.FromJacobian(&sum), true
}

func (s *keySums) add(sum *bls.G2Jac, signers Signers) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for rank := range signers.ranks {
		points := signers.of.points
		if points[rank] == nil {
			points[rank], _ = s.decodeKey(signers.of.keyOf(rank))
		}
		if points[rank] == nil {
			return false
		}
		sum.AddMixed(points[rank])
	}
	return true
}

func (s *keySums) decodeKey(key VoteKey) (*bls.G2Affine, bool) {
	if point, ok := s.young[key]; ok {
		return point, true
	}
	point, ok := s.old[key]
	if !ok {
		point = new(bls.G2Affine)
		if !decodePoint(append([]byte(nil), key[:]...), point) || point.IsInfinity() {
			return nil, false
		}
	}
	if s.young == nil || len(s.young) == keysPerGeneration {
		s.old, s.young = s.young, map[VoteKey]*bls.G2Affine{}
	}
	s.young[key] = point
	return point, true
}
