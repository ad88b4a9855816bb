package remember

// A sieve is a Bloom filter with one word for each hash. It keeps most searches for what a file lacks from reading it.
// At sieveBits a note, about one absent hash in a hundred passes.
type sieve []uint64

const sieveBits = 12

func newSieve(notes int) sieve { return make(sieve, 1+notes*sieveBits/64) }

// place leaves a hash's highest bits alone, since a file may have only a range of hashes.
func (s sieve) place(hash uint64) (word *uint64, mask uint64) {
	const placeBits = 24
	i := hash % (1 << placeBits) * uint64(len(s)) >> placeBits
	hash >>= placeBits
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
