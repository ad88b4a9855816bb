package liar

// This file is the work that a liar spares its core, to leave a shared machine to the honest. No honest peer gets an easier time by it.

import (
	"hash/crc32"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// deniesGaps says whether the liar tells every holder that it lacks nothing. Its core then need not be able to tell.
func (l *Liar) deniesGaps() bool { return l.Does(trace.Drop) || len(l.plan.buried) > 0 }

// concernsPlan says whether any attack may want something of a message of reports. Under a siege few do, and unpacking the rest is dear.
func (l *Liar) concernsPlan(m wire.Message) bool {
	if l.plan.readsReports {
		return true
	}
	for in := wire.NewReader(m.Body); in.More(); in.Bytes(evidence.Bytes) {
		item := in.Sized()
		if in.Peer(); len(item) == 0 || evidence.Scheme(item[0]) != evidence.Stamp || l.plan.graves.mayHave(item) && l.plan.buried[evidence.Item(item)] {
			return true
		}
	}
	return false
}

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
