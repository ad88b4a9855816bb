// Package bundle is how one signature becomes a receipt for many reports.
//
// A bundle's root is that of an RFC 6962 tree with a leaf for each holder. All
// members sign the same root, so a holder needs one path and a majority of
// signatures, and learns nothing of others' reports.
package bundle

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

// MaxReports bounds a bundle.
const MaxReports = 4096

// ReceiptDomain is that of a member's signature on ReceiptBody.
const ReceiptDomain sig.Domain = "receipt"

// ReceiptBody says: I, of this committee, have this bundle on my disk.
func ReceiptBody(epoch uint64, committee int, root [32]byte) []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 44), epoch)
	return append(binary.BigEndian.AppendUint32(b, uint32(committee)), root[:]...)
}

// Bundle is reports in the order of their holders.
type Bundle struct {
	Packed  []byte
	Reports []evidence.Report
	Digests [][32]byte
	// Ends has the offset in Packed at which each report ends.
	Ends []int
	// Leaves has the index of each holder's first report.
	Leaves []int
	Root   [32]byte
}

// Parse reads packed reports, and works out their root.
func Parse(packed []byte) (*Bundle, error) {
	n := min(len(packed)/100+1, MaxReports)
	b := &Bundle{Packed: packed, Reports: make([]evidence.Report, 0, n), Digests: make([][32]byte, 0, n), Ends: make([]int, 0, n)}
	for r := wire.NewReader(packed); r.More(); {
		report, err := evidence.Read(r)
		if err != nil {
			return nil, err
		}
		switch i := len(b.Reports); {
		case i == MaxReports:
			return nil, fmt.Errorf("a bundle has over %d reports", MaxReports)
		case i == 0 || report.Holder > b.Reports[i-1].Holder:
			b.Leaves = append(b.Leaves, i)
		case report.Holder < b.Reports[i-1].Holder:
			return nil, errors.New("a bundle is out of order")
		}
		b.Reports, b.Digests, b.Ends = append(b.Reports, report), append(b.Digests, report.Digest()), append(b.Ends, len(packed)-r.Left())
	}
	if len(b.Reports) == 0 {
		return nil, errors.New("a bundle is empty")
	}
	b.Root = b.hash(nil)
	return b, nil
}

var hasher = rfc6962.DefaultHasher

// sums gives hasher's hashes with one allocation for all: each of its own makes three, and they were half the cost of a bundle.
type sums struct{ made, input []byte }

func (s *sums) of(input []byte) []byte {
	sum := sha256.Sum256(input)
	s.made, s.input = append(s.made, sum[:]...), input[:0]
	return slices.Clip(s.made[len(s.made)-len(sum):])
}

func (s *sums) leaf(holder roster.ID, digests [][32]byte) []byte {
	return s.of(appendLeaf(append(s.input, rfc6962.RFC6962LeafHashPrefix), holder, digests))
}

func (s *sums) children(left, right []byte) []byte {
	return s.of(append(append(append(s.input, rfc6962.RFC6962NodeHashPrefix), left...), right...))
}

// hash works out the root, and shows visit every node under it.
func (b *Bundle) hash(visit compact.VisitFn) [32]byte {
	s := sums{made: make([]byte, 0, 2*sha256.Size*len(b.Leaves)), input: make([]byte, 0, 256)}
	tree := (&compact.RangeFactory{Hash: s.children}).NewEmptyRange(0)
	for leaf := range b.Leaves {
		check(tree.Append(s.leaf(b.Holder(leaf), b.digestsOf(leaf)), visit))
	}
	root, err := tree.GetRootHash(nil)
	check(err)
	return [32]byte(root)
}

// check is for errors that only a tree built wrongly could give.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

// Holder returns whose leaf it is.
func (b *Bundle) Holder(leaf int) roster.ID { return b.Reports[b.Leaves[leaf]].Holder }

func (b *Bundle) digestsOf(leaf int) [][32]byte {
	if leaf == len(b.Leaves)-1 {
		return b.Digests[b.Leaves[leaf]:]
	}
	return b.Digests[b.Leaves[leaf]:b.Leaves[leaf+1]]
}

// Leaf returns the bytes of a holder's leaf.
func Leaf(holder roster.ID, digests [][32]byte) []byte {
	return appendLeaf(make([]byte, 0, 4+32*len(digests)), holder, digests)
}

func appendLeaf(leaf []byte, holder roster.ID, digests [][32]byte) []byte {
	leaf = binary.BigEndian.AppendUint32(leaf, uint32(holder))
	for _, d := range digests {
		leaf = append(leaf, d[:]...)
	}
	return leaf
}

// Inclusions returns, for each leaf, the part of its holder's Receipts that shows it to be in the bundle.
func (b *Bundle) Inclusions() []*wire.Receipts {
	tree := map[compact.NodeID][]byte{}
	b.hash(func(id compact.NodeID, hash []byte) { tree[id] = hash })
	inclusions := make([]*wire.Receipts, len(b.Leaves))
	for leaf := range inclusions {
		nodes, err := proof.Inclusion(uint64(leaf), uint64(len(b.Leaves)))
		check(err)
		path := make([][]byte, len(nodes.IDs))
		for i, id := range nodes.IDs {
			path[i] = tree[id]
		}
		path, err = nodes.Rehash(path, hasher.HashChildren)
		check(err)
		r := &wire.Receipts{Index: uint32(leaf), Leaves: uint32(len(b.Leaves)), Path: slices.Concat(path...)}
		for _, d := range b.digestsOf(leaf) {
			r.Reports = append(r.Reports, d[:8]...)
		}
		inclusions[leaf] = r
	}
	return inclusions
}

// Path returns the hashes of an inclusion.
func Path(r *wire.Receipts) [][]byte { return slices.Collect(slices.Chunk(r.Path, hasher.Size())) }

// RootOf returns the root that an inclusion leads to from a leaf.
func RootOf(leaf []byte, r *wire.Receipts) ([32]byte, error) {
	if len(r.Path)%hasher.Size() != 0 || len(r.Path) > MaxReports {
		return [32]byte{}, errors.New("malformed path")
	}
	root, err := proof.RootFromInclusionProof(hasher, uint64(r.Index), uint64(r.Leaves), hasher.HashLeaf(leaf), Path(r))
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(root), nil
}
