package fingerprint

import (
	"math/bits"
	"slices"
)

// distinct sorts in place, and drops repeats. Hashes are spread evenly, so their first bits alone
// put them nearly in order. Those that a sender has made alike cost what any sort does.
func distinct(hashes []uint64) []uint64 {
	firstBits := bits.Len(uint(len(hashes)))
	shift, ends := 64-firstBits, make([]int32, 1<<firstBits+1)
	for _, h := range hashes {
		ends[h>>shift+1]++
	}
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	for _, h := range slices.Clone(hashes) {
		hashes[ends[h>>shift]] = h
		ends[h>>shift]++
	}
	start := int32(0)
	for _, end := range ends {
		if end-start > 1 {
			slices.Sort(hashes[start:end])
		}
		start = end
	}
	return slices.Compact(hashes)
}
