package roster

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// DrawKeepers returns, in ascending order, the n of ids whose hashes under seed
// are lowest. Anyone can repeat the draw, and nobody picks an id.
func DrawKeepers(seed []byte, ids []ID, n int) []ID {
	type lot struct {
		hash [32]byte
		id   ID
	}
	prefix := slices.Concat([]byte("tallyfold/v1/keeper\x00"), seed)
	lots := make([]lot, len(ids))
	for i, id := range ids {
		lots[i] = lot{sha256.Sum256(binary.BigEndian.AppendUint32(prefix, uint32(id))), id}
	}
	slices.SortFunc(lots, func(a, b lot) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	keepers := make([]ID, min(n, len(lots)))
	for i := range keepers {
		keepers[i] = lots[i].id
	}
	slices.Sort(keepers)
	return keepers
}
