package rules

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Batch is reports that a committee stores together, in the order of their holders.
//
// Its root is that of an RFC 6962 tree with a leaf for each holder. Members sign for
// it in a Seal, so one signature serves many reports, and a holder learns nothing of the others'.
//
// A report that stands twice in a row is pledged: its twin will pass it home. The pledge is
// under the root, so the holder sees it in its receipt, and so does every member that ever has the batch.
type Batch struct {
	Reports []evidence.Report
	Root    [32]byte

	digests [][32]byte
	starts  []uint8 // of each leaf's reports, and then their end
}

// NewBatch works out the root of reports.
func NewBatch(reports []evidence.Report) (*Batch, error) {
	if len(reports) == 0 || len(reports) > MaxBatchReports {
		return nil, fmt.Errorf("a batch has from 1 to %d reports, not %d", MaxBatchReports, len(reports))
	}
	b := &Batch{Reports: reports, digests: make([][32]byte, len(reports)), starts: make([]uint8, 0, len(reports)+1)}
	for i, r := range reports {
		switch {
		case i == 0 || r.Holder > reports[i-1].Holder:
			b.starts = append(b.starts, uint8(i))
		case r.Holder < reports[i-1].Holder:
			return nil, errors.New("a batch is out of order")
		}
		b.digests[i] = r.Digest()
	}
	b.starts = append(b.starts, uint8(len(reports)))
	b.Root = b.hash(nil)
	return b, nil
}

func (b *Batch) leaves() int { return len(b.starts) - 1 }

func (b *Batch) leaf(i int) (roster.ID, [][32]byte) {
	return b.Reports[b.starts[i]].Holder, b.digests[b.starts[i]:b.starts[i+1]]
}

// Digest returns that of the i'th report.
func (b *Batch) Digest(i int) [32]byte { return b.digests[i] }

func (b *Batch) hash(paths [][][]byte) [32]byte {
	var leaves [MaxBatchReports][32]byte
	for i := range b.leaves() {
		leaves[i] = hashLeaf(b.leaf(i))
	}
	return hashTree(leaves[:b.leaves()], paths)
}

// hashTree works out the root over some leaves' hashes, in their place: the library's tree allocates for every node.
// Unless paths is nil, it gives each leaf its inclusion proof there.
func hashTree(level [][32]byte, paths [][][]byte) [32]byte {
	for height := 0; len(level) > 1; height++ {
		kept := append([][32]byte(nil), level[:min(len(level), len(paths))]...)
		for i := range paths {
			if sibling := i>>height ^ 1; sibling < len(kept) {
				paths[i] = append(slices.Grow(paths[i], bits.Len(uint(len(kept)))), kept[sibling][:])
			}
		}
		for i := 0; i < len(level); i += 2 {
			if level[i/2] = level[i]; i+1 < len(level) {
				level[i/2] = hashChildren(level[i][:], level[i+1][:])
			}
		}
		level = level[:(len(level)+1)/2]
	}
	return level[0]
}

func hashLeaf(holder roster.ID, digests [][32]byte) [32]byte {
	leaf := append(make([]byte, 0, 256), rfc6962.RFC6962LeafHashPrefix)
	leaf = binary.BigEndian.AppendUint32(leaf, uint32(holder))
	for _, d := range digests {
		leaf = append(leaf, d[:]...)
	}
	return sha256.Sum256(leaf)
}

func hashChildren(left, right []byte) [32]byte {
	node := append(make([]byte, 0, 1+2*sha256.Size), rfc6962.RFC6962NodeHashPrefix)
	return sha256.Sum256(append(append(node, left...), right...))
}

// mustBuild is for errors that only a tree built wrongly could give.
func mustBuild(err error) {
	if err != nil {
		panic(err)
	}
}

// Inclusion shows that one holder's reports are under the root of a batch, or of a seal.
type Inclusion struct {
	Holder        roster.ID
	Digests       [][32]byte // of the holder's reports in the batch
	Index, Leaves int
	Path          [][]byte // an RFC 6962 inclusion proof
}

// Pledges says whether the i'th digest is pledged by the one after it.
func (in Inclusion) Pledges(i int) bool {
	return i+1 < len(in.Digests) && in.Digests[i] == in.Digests[i+1]
}

// Saves says whether the receipt of one of an item's committees, by [Assignment.Choice], saves a report that it includes.
// The twin's receipt for other mail covers the holder's copies in the same batch too, which it does not pass home.
func (in Inclusion) Saves(choice int, report [32]byte) bool {
	const twin = 1
	return choice != twin || in.Pledges(slices.Index(in.Digests, report))
}

// Inclusions returns one for each holder in the batch.
func (b *Batch) Inclusions() []Inclusion {
	inclusions := make([]Inclusion, b.leaves())
	paths := make([][][]byte, b.leaves())
	b.hash(paths)
	for i, path := range paths {
		holder, digests := b.leaf(i)
		inclusions[i] = Inclusion{holder, slices.Clip(digests), i, b.leaves(), path}
	}
	return inclusions
}

// Root returns the root that the inclusion leads to.
func (in Inclusion) Root() ([32]byte, error) {
	// Nobody signs these two numbers, and others lead to the same root.
	if in.Index < 0 || in.Index >= in.Leaves || in.Leaves > MaxLeaves {
		return [32]byte{}, fmt.Errorf("no seal has a leaf %d of %d", in.Index, in.Leaves)
	}
	leaf := hashLeaf(in.Holder, in.Digests)
	root, err := proof.RootFromInclusionProof(rfc6962.DefaultHasher, uint64(in.Index), uint64(in.Leaves), leaf[:], in.Path)
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(root), nil
}
