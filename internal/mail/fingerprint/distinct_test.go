package fingerprint

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDistinctSortsHashesHoweverTheyAreSpread(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 2, 7, 8, 1000} {
		for _, mask := range []uint64{1<<64 - 1, 0xff, 0xf << 60, 0} {
			hashes := make([]uint64, count)
			for i := range hashes {
				hashes[i] = random.Uint64() & mask
			}
			if want := slices.Compact(slices.Sorted(slices.Values(hashes))); !slices.Equal(distinct(hashes), want) {
				t.Errorf("%d hashes within %x are out of order", count, mask)
			}
		}
	}
}
