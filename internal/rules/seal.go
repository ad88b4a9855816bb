package rules

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
)

// MaxSealBatches bounds a seal. MaxLeaves is the most leaves that a receipt can then name.
const (
	MaxSealBatches = 256
	MaxLeaves      = MaxSealBatches * MaxBatchReports
)

// Seal is some batches of one epoch that a committee signs for together. Its root is
// that of an RFC 6962 tree that has their roots in place of the leaves' hashes.
type Seal struct {
	// Body has the batches' roots.
	Body []byte
	Root [32]byte
	// Patient says that nobody is waiting, so that no member need sync for its sake.
	Patient bool
}

// Pack returns the body of a Seal message.
func (s Seal) Pack() []byte {
	if s.Patient {
		return append(slices.Clip(s.Body), 0)
	}
	return s.Body
}

// NewSeal returns that of from 1 to MaxSealBatches batches.
func NewSeal(batches ...*Batch) Seal {
	var body []byte
	for _, b := range batches {
		body = append(body, b.Root[:]...)
	}
	s, err := ReadSeal(body)
	mustBuild(err)
	return s
}

// ReadSeal is the inverse of Pack.
func ReadSeal(body []byte) (Seal, error) {
	patient := len(body)%sha256.Size == 1 && body[len(body)-1] == 0
	if patient {
		body = body[:len(body)-1]
	}
	if len(body) == 0 || len(body) > MaxSealBatches*sha256.Size || len(body)%sha256.Size != 0 {
		return Seal{}, fmt.Errorf("a seal has from 1 to %d roots, which %d bytes are not", MaxSealBatches, len(body))
	}
	s := Seal{Body: body, Patient: patient}
	s.Root = s.hash(nil)
	return s, nil
}

func (s Seal) hash(paths [][][]byte) [32]byte {
	roots := make([][32]byte, 0, 4)
	for root := range slices.Chunk(s.Body, sha256.Size) {
		roots = append(roots, [32]byte(root))
	}
	return hashTree(roots, paths)
}

// Batches returns their roots.
func (s Seal) Batches() [][]byte { return slices.Collect(slices.Chunk(s.Body, sha256.Size)) }

// Extend carries on inclusions to the seal's root. Those at index i must lead to the root of its i'th batch.
//
// A tree of trees has no one number of leaves. But an index and a number of leaves say only on which side each hash of
// a path goes. So it gives those of the full tree in which the path takes the same turns.
func (s Seal) Extend(byBatch [][]Inclusion) (extended []Inclusion) {
	paths := make([][][]byte, len(s.Body)/sha256.Size)
	s.hash(paths)
	for i, above := range paths {
		for _, in := range byBatch[i] {
			in.Index = turns(in.Index, in.Leaves, len(in.Path)) | turns(i, len(byBatch), len(above))<<len(in.Path)
			in.Path = slices.Concat(in.Path, above)
			in.Leaves = 1 << len(in.Path)
			extended = append(extended, in)
		}
	}
	return extended
}

// turns has a bit for each hash of a leaf's path, which is set if that goes on the left.
// All do once the path has joined the last leaf's.
func turns(index, leaves, hashes int) int {
	apart := 1<<bits.Len(uint(index^(leaves-1))) - 1
	return index&apart | (1<<hashes-1)&^apart
}
