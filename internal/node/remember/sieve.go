package remember

import "math/bits"

// A sieve is a Bloom filter with one word for each hash. It keeps most searches for what a file lacks from reading it.
// At sieveBits a note, about one absent hash in a hundred passes.
type sieve []uint64

const sieveBits = 12

func newSieve(notes int) sieve { return make(sieve, 1+notes*sieveBits/64) }

// place goes by the high bits for the word, so notes in order fill the sieve in order.
func (s sieve) place(hash uint64) (word *uint64, mask uint64) {
	i, _ := bits.Mul64(hash, uint64(len(s)))
	return &s[i], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (s sieve) add(hash uint64) {
	word, mask := s.place(hash)
	*word |= mask
}

func (s sieve) mayHave(hash uint64) bool {
	word, mask := s.place(hash)
	return *word&mask == mask
}
