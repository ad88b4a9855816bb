package rules

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/transparency-dev/merkle/compact"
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
	starts  []int // of each leaf's reports, and then their end
}

// NewBatch works out the root of reports.
func NewBatch(reports []evidence.Report) (*Batch, error) {
	if len(reports) == 0 || len(reports) > MaxBatchReports {
		return nil, fmt.Errorf("a batch has from 1 to %d reports, not %d", MaxBatchReports, len(reports))
	}
	b := &Batch{Reports: reports, digests: make([][32]byte, len(reports))}
	for i, r := range reports {
		switch {
		case i == 0 || r.Holder > reports[i-1].Holder:
			b.starts = append(b.starts, i)
		case r.Holder < reports[i-1].Holder:
			return nil, errors.New("a batch is out of order")
		}
		b.digests[i] = r.Digest()
	}
	b.starts = append(b.starts, len(reports))
	b.Root = hashTree(b.leafHashes(), nil)
	return b, nil
}

// ReadBatch reads the body of a Batch message.
func ReadBatch(body []byte) (*Batch, error) {
	reports, err := evidence.Unpack(body)
	if err != nil {
		return nil, err
	}
	return NewBatch(reports)
}

// Pledges says whether the i'th of a batch's reports is pledged by the one after it.
func Pledges(reports []evidence.Report, i int) bool {
	return i+1 < len(reports) && bytes.Equal(reports[i].Evidence, reports[i+1].Evidence)
}

func (b *Batch) leaves() int { return len(b.starts) - 1 }

func (b *Batch) leaf(i int) (roster.ID, [][32]byte) {
	return b.Reports[b.starts[i]].Holder, b.digests[b.starts[i]:b.starts[i+1]]
}

func (b *Batch) leafHashes() [][]byte {
	hashes := make([][]byte, b.leaves())
	for i := range hashes {
		hashes[i] = hashLeaf(b.leaf(i))
	}
	return hashes
}

// hashTree works out the root over some leaves' hashes, and shows visit every node under it.
func hashTree(leaves [][]byte, visit compact.VisitFn) [32]byte {
	tree := (&compact.RangeFactory{Hash: hashChildren}).NewEmptyRange(0)
	for _, leaf := range leaves {
		mustBuild(tree.Append(leaf, visit))
	}
	root, err := tree.GetRootHash(nil)
	mustBuild(err)
	return [32]byte(root)
}

// treePaths returns each leaf's inclusion proof.
func treePaths(leaves [][]byte) [][][]byte {
	tree, paths := map[compact.NodeID][]byte{}, make([][][]byte, len(leaves))
	hashTree(leaves, func(id compact.NodeID, hash []byte) { tree[id] = hash })
	for i := range paths {
		nodes, err := proof.Inclusion(uint64(i), uint64(len(leaves)))
		mustBuild(err)
		path := make([][]byte, len(nodes.IDs))
		for j, id := range nodes.IDs {
			path[j] = tree[id]
		}
		paths[i], err = nodes.Rehash(path, hashChildren)
		mustBuild(err)
	}
	return paths
}

// hashLeaf and hashChildren give rfc6962.DefaultHasher's hashes with a third of its allocations.
func hashLeaf(holder roster.ID, digests [][32]byte) []byte {
	leaf := append(make([]byte, 0, 256), rfc6962.RFC6962LeafHashPrefix)
	leaf = binary.BigEndian.AppendUint32(leaf, uint32(holder))
	for _, d := range digests {
		leaf = append(leaf, d[:]...)
	}
	sum := sha256.Sum256(leaf)
	return sum[:]
}

func hashChildren(left, right []byte) []byte {
	node := append(make([]byte, 0, 1+2*sha256.Size), rfc6962.RFC6962NodeHashPrefix)
	sum := sha256.Sum256(append(append(node, left...), right...))
	return sum[:]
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

// Inclusions returns one for each holder in the batch.
func (b *Batch) Inclusions() []Inclusion {
	inclusions := make([]Inclusion, b.leaves())
	for i, path := range treePaths(b.leafHashes()) {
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
	root, err := proof.RootFromInclusionProof(rfc6962.DefaultHasher, uint64(in.Index), uint64(in.Leaves), leaf, in.Path)
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(root), nil
}
