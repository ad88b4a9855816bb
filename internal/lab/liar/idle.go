package liar

// This file is the work that a liar spares its core, to leave a shared machine to the honest. No honest peer gets an easier time by it.

import (
	"hash/crc32"
)

// A sieve tells from one bit that most items are not in a set. A map would miss the cache three times.
type sieve [1 << 12]byte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (s *sieve) bit(item []byte) (in *byte, mask byte) {
	n := crc32.Checksum(item, castagnoli)
	return &s[n/8%uint32(len(s))], 1 << (n % 8)
}

func (s *sieve) add(item []byte) {
	in, mask := s.bit(item)
	*in |= mask
}

func (s *sieve) mayHave(item []byte) bool {
	in, mask := s.bit(item)
	return *in&mask != 0
}
