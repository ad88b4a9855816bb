package bundle_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

func pack(holders ...roster.ID) (packed []byte) {
	for i, id := range holders {
		packed = evidence.Report{Item: counttest.Item(i), Holder: id, Evidence: make([]byte, evidence.SignedBytes)}.Pack(packed)
	}
	return packed
}

func TestParse(t *testing.T) {
	for _, tc := range []struct {
		name   string
		packed []byte
		leaves int // 0 if it is refused
	}{
		{"a leaf for each holder", pack(1, 1, 2, 7, 7), 3},
		{"full", pack(make([]roster.ID, bundle.MaxReports)...), 1},
		{"over full", pack(make([]roster.ID, bundle.MaxReports+1)...), 0},
		{"empty", nil, 0},
		{"out of order", pack(2, 1), 0},
		{"cut short", pack(1)[:50], 0},
	} {
		if b, err := bundle.Parse(tc.packed); (err != nil) != (tc.leaves == 0) || err == nil && len(b.Leaves) != tc.leaves {
			t.Errorf("%s: error %v, want %d leaves", tc.name, err, tc.leaves)
		}
	}
}

// FuzzParse also shows that each holder's path leads to the root, and no other's does.
func FuzzParse(f *testing.F) {
	for n := range 7 {
		f.Add(pack([]roster.ID{1, 2, 2, 3, 4, 500, 501}[:n+1]...))
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		b, err := bundle.Parse(packed)
		if err != nil {
			return
		}
		ends := slices.Concat(b.Leaves[1:], []int{len(b.Reports)})
		for i, inclusion := range b.Inclusions() {
			digests := b.Digests[b.Leaves[i]:ends[i]]
			own, err := bundle.RootOf(bundle.Leaf(b.Holder(i), digests), inclusion)
			other, _ := bundle.RootOf(bundle.Leaf(b.Holder(i)+1, digests), inclusion)
			if err != nil || own != b.Root || other == b.Root {
				t.Fatalf("leaf %d leads to %x, another to %x; the root is %x; %v", i, own, other, b.Root, err)
			}
		}
	})
}

func FuzzRootOf(f *testing.F) {
	f.Add(uint32(1), uint32(3), make([]byte, 64))
	f.Add(uint32(0), uint32(0), []byte{})
	f.Fuzz(func(t *testing.T, index, leaves uint32, path []byte) {
		if _, err := bundle.RootOf(nil, &wire.Receipts{Index: index, Leaves: leaves, Path: path}); err == nil && index >= leaves {
			t.Fatalf("leaf %d of %d has a root", index, leaves)
		}
	})
}
