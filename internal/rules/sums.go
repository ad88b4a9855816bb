package rules

// This file has the bodies of a Probe, which asks a member whether it has some of a holder's reports, and of a Missing.

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const termBytes = 8

// SumTerm returns what stands for a report in a probe, by itself or in a sum.
func SumTerm(r evidence.Report) uint64 { return TermOf(r.Digest()) }

// TermOf is SumTerm for a report's digest.
func TermOf(digest [32]byte) uint64 { return binary.BigEndian.Uint64(digest[:]) }

// AppendTerm has a Probe or a Missing name one more report.
func AppendTerm(body []byte, term uint64) []byte { return binary.BigEndian.AppendUint64(body, term) }

// Terms yields the first MaxBatchReports of a run.
func Terms(run []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i := range min(len(run)/termBytes, MaxBatchReports) {
			if !yield(binary.BigEndian.Uint64(run[i*termBytes:])) {
				return
			}
		}
	}
}

// A Salt makes a sum of reports unforeseeable. Members add up what they have not verified, and eight forgeries
// can be made to give any plain sum. So each way has its own, which liars elsewhere do not see.
type Salt uint16

// Sum adds up terms, in any order. Zeros stand for no report.
// Two sums of different reports agree under one salt in 65,536, which is nothing beside the odds of a liar on the way.
func (s Salt) Sum(terms ...uint64) (sum uint16) {
	const odd = 0x9e3779b97f4a7c15
	for _, term := range terms {
		if term != 0 {
			high, low := bits.Mul64(term^uint64(s)*odd, odd)
			high, low = bits.Mul64(high^low, odd)
			sum += uint16(high ^ low)
		}
	}
	return sum
}

// Ages is a set of the epochs that are open in a message's own. Bit k is for the one k before it.
type Ages byte

// AllAges has every one. Unreached stands in place of a set, in a Missing that says that its probe could go no further.
const (
	AllAges   Ages = 1<<(1+Window) - 1
	Unreached Ages = 1 << 7
)

// Has says whether an age is in the set.
func (a Ages) Has(age int) bool { return a&(1<<age) != 0 }

// Sums is the body of a Probe about all of a holder's reports, of some epochs, whose home or twin one committee is.
// Its length is odd. Any other Probe is a run of terms.
type Sums struct {
	Ages  Ages
	Salt  Salt
	ByAge [1 + Window]uint16
}

// Pack returns the body.
func (s Sums) Pack() []byte {
	body := binary.BigEndian.AppendUint16(append(make([]byte, 0, 3+2*len(s.ByAge)), byte(s.Ages)), uint16(s.Salt))
	for age, sum := range s.ByAge {
		if s.Ages.Has(age) {
			body = binary.BigEndian.AppendUint16(body, sum)
		}
	}
	return body
}

// ReadSums returns false for any other body.
func ReadSums(body []byte) (s Sums, ok bool) {
	if len(body) == 0 || Ages(body[0]) > AllAges || len(body) != 3+2*bits.OnesCount8(body[0]) {
		return s, false
	}
	s.Ages, s.Salt, body = Ages(body[0]), Salt(binary.BigEndian.Uint16(body[1:])), body[3:]
	for age := range s.ByAge {
		if s.Ages.Has(age) {
			s.ByAge[age], body = binary.BigEndian.Uint16(body), body[2:]
		}
	}
	return s, true
}

// Missing is the body of a probe's answer. To sums, it has the ages at which the member's are others. To terms, it has those that the member lacks.
type Missing struct {
	Ages  Ages
	Terms []byte
}

// Pack returns the body.
func (m Missing) Pack() []byte { return append([]byte{byte(m.Ages)}, m.Terms...) }

// ReadMissing takes an empty body to say nothing.
func ReadMissing(body []byte) Missing {
	if len(body) == 0 {
		return Missing{}
	}
	return Missing{Ages(body[0]), body[1:]}
}
