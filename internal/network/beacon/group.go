// Package beacon makes one unpredictable value an epoch: a threshold BLS
// signature on the network's id and the epoch's number.
//
// Any majority of the keepers can make the value, fewer learn nothing of it, and
// every majority makes the same one. So it needs no agreement, and anyone can
// relay it. Signatures are in G1 of BLS12-381 and keys in G2. Keeper i holds the
// secret polynomial's value at i+1, as in drand's key generation.
package beacon

import (
	"crypto/sha256"
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

const (
	// Size is the length in bytes of a value, and of a share of one.
	Size = bls.SizeOfG1AffineCompressed
	// MaxKeepers is the most keepers in a Group.
	MaxKeepers = 1024

	keySize = bls.SizeOfG2AffineCompressed
)

// Group is the public side of a beacon key: the joint key, then each keeper's.
//
// It lists the keepers' keys, not the polynomial that they lie on, so checking a
// share costs one pairing check. Points are parsed only when used. Groups can be
// compared with ==.
type Group struct {
	keys   string
	digest [32]byte
}

// DecodeGroup reads what Encode wrote. A bad point makes its checks fail later.
func DecodeGroup(data []byte) (Group, error) {
	if keepers := len(data)/keySize - 1; len(data)%keySize != 0 || keepers < 1 || keepers > MaxKeepers {
		return Group{}, fmt.Errorf("beacon: %d bytes is not a joint key and 1 to %d keepers' keys", len(data), MaxKeepers)
	}
	return Group{string(data), sha256.Sum256(append([]byte("tallyfold/v1/beacon-group\x00"), data...))}, nil
}

// Encode returns the compressed keys, one after another.
func (g Group) Encode() []byte { return []byte(g.keys) }

// Digest names the group.
func (g Group) Digest() [32]byte { return g.digest }

// Keepers returns how many shares the key has.
func (g Group) Keepers() int { return max(0, len(g.keys)/keySize-1) }

// Threshold returns how many shares make a value.
func (g Group) Threshold() int { return Threshold(g.Keepers()) }

// Threshold returns how many shares make a value among that many keepers.
func Threshold(keepers int) int { return keepers/2 + 1 }

// keyAt returns the public polynomial's value at x: the joint key at 0, and
// keeper i's at i+1.
func (g Group) keyAt(x int) (key bls.G2Affine, ok bool) {
	if x < 0 || x >= len(g.keys)/keySize {
		return key, false
	}
	_, err := key.SetBytes([]byte(g.keys[x*keySize:][:keySize]))
	return key, err == nil && !key.IsInfinity()
}

func newGroup(keys []bls.G2Affine) (Group, error) {
	data := make([]byte, 0, len(keys)*keySize)
	for i := range keys {
		key := keys[i].Bytes()
		data = append(data, key[:]...)
	}
	return DecodeGroup(data)
}
