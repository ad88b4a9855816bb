package list

// Notes for which there is no room go into Bloom filters, at two bytes each. A filter never misses a listing, so no replay is heard.
// It takes one new item in 2,000 for a listed one. But each member has its own salt, so a jury does not.

import (
	"iter"
	"math/rand/v2"
	"slices"
)

const (
	// mostSieves hold a week of the planned listings, in 192 MiB. Beyond that the oldest grows dense.
	mostSieves              = 24
	bitsPerItem, probeCount = 16, 11
)

// A sieve has the items that were shown in a run of epochs, without their counts.
type sieve struct {
	last  uint64
	items int
	words []uint64
}

// probes yields a hash's bits, each as a word and a mask.
func (s *sieve) probes(hash uint64) iter.Seq2[*uint64, uint64] {
	return func(yield func(*uint64, uint64) bool) {
		var dice rand.PCG
		dice.Seed(hash, hash)
		for range probeCount {
			if bit := dice.Uint64(); !yield(&s.words[bit/64%uint64(len(s.words))], 1<<(bit%64)) {
				return
			}
		}
	}
}

func (s *sieve) has(hash uint64) bool {
	for word, mask := range s.probes(hash) {
		if *word&mask == 0 {
			return false
		}
	}
	return true
}

// sift takes a block that is being forgotten.
func (m *lapsed) sift(b block) {
	if n := len(m.sieves); n == 0 || m.sieves[n-1].items+len(b.notes) > m.most {
		m.sieves = append(m.sieves, &sieve{words: make([]uint64, m.most*bitsPerItem/64)})
	}
	s := m.sieves[len(m.sieves)-1]
	s.last, s.items = max(s.last, b.last), s.items+len(b.notes)
	for _, note := range b.notes {
		if note&countMask == 0 {
			continue
		}
		for word, mask := range s.probes(note & hashMask) {
			*word |= mask
		}
	}
	if len(m.sieves) > mostSieves {
		for i, word := range m.sieves[0].words {
			m.sieves[1].words[i] |= word
		}
		m.sieves = slices.Delete(m.sieves, 0, 1)
	}
}
