package sig

import (
	"slices"
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// keysPerGeneration is half the bound on decoded vote keys, which take about 350
// bytes each. It holds all of an epoch's jurors at 400,000 peers.
const keysPerGeneration = 4096

// keySums adds vote keys up. Nearly the same peers sign one certificate after another, so it begins from an earlier sum.
type keySums struct {
	mu sync.Mutex
	// A key is kept while it is used once in each generation.
	young, old map[VoteKey]*decodedKey
	// recent has the last sum of each length, give or take a third. So a jury's and the witnesses' are kept apart.
	recent []*keySum
}

type decodedKey struct {
	bls.G2Affine
	// owed is how many times it is yet to be added to the sum that is being made. Otherwise it is 0.
	owed int
}

type keySum struct {
	keys []*decodedKey
	sum  bls.G2Jac
}

func (s *keySums) sumOf(keys []VoteKey) (key bls.G2Affine, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	decoded := make([]*decodedKey, len(keys))
	for i := range keys {
		if decoded[i], ok = s.decodeKey(&keys[i]); !ok {
			return key, false
		}
	}
	i := slices.IndexFunc(s.recent, func(r *keySum) bool { return 3*max(len(keys), len(r.keys)) <= 4*min(len(keys), len(r.keys)) })
	if i < 0 {
		s.recent = append(s.recent[max(0, len(s.recent)-maxRecentSums+1):], new(keySum))
		i = len(s.recent) - 1
	}
	s.recent[i].become(decoded)
	return *key.FromJacobian(&s.recent[i].sum), true
}

const maxRecentSums = 8

// become makes it the sum of other keys, in the fewer additions of two ways. A key may be there twice.
func (r *keySum) become(keys []*decodedKey) {
	for _, k := range r.keys {
		k.owed--
	}
	shared := 0
	for _, k := range keys {
		if k.owed++; k.owed <= 0 {
			shared++
		}
	}
	if 2*shared <= len(r.keys) {
		for _, k := range r.keys {
			k.owed++
		}
		*r = keySum{}
	}
	for _, k := range r.keys {
		for ; k.owed < 0; k.owed++ {
			r.sum.AddMixed(new(bls.G2Affine).Neg(&k.G2Affine))
		}
	}
	for _, k := range keys {
		for ; k.owed > 0; k.owed-- {
			r.sum.AddMixed(&k.G2Affine)
		}
	}
	r.keys = keys
}

func (s *keySums) decodeKey(key *VoteKey) (*decodedKey, bool) {
	if point, ok := s.young[*key]; ok {
		return point, true
	}
	point, ok := s.old[*key]
	if !ok {
		point = new(decodedKey)
		if !decodePoint(key[:], &point.G2Affine) || point.IsInfinity() {
			return nil, false
		}
	}
	if s.young == nil || len(s.young) == keysPerGeneration {
		s.old, s.young = s.young, map[VoteKey]*decodedKey{}
	}
	s.young[*key] = point
	return point, true
}
