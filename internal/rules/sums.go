package rules

import (
	"encoding/binary"
	"math/bits"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A Salt makes a sum of reports unforeseeable. Members add up what they have not verified, and eight forgeries
// can be made to give any plain sum. So each way has its own, which liars elsewhere do not see.
type Salt uint16

// SumTerm returns what stands for a report in a sum.
func SumTerm(r evidence.Report) uint64 {
	digest := r.Digest()
	return binary.BigEndian.Uint64(digest[:])
}

// Sum adds up terms, in any order. That of none is 0.
func (s Salt) Sum(terms ...uint64) (sum uint32) {
	const odd = 0x9e3779b97f4a7c15
	for _, term := range terms {
		high, low := bits.Mul64(term^uint64(s)*odd, odd)
		high, low = bits.Mul64(high^low, odd)
		sum += uint32(high ^ low)
	}
	return sum
}

// Sums is the body of a Probe that asks about a holder's reports whose home or twin one committee is. No run of names has its length.
type Sums struct {
	Salt Salt
	// ByAge has their sum for the probe's epoch, and for each before it that is then open.
	ByAge [1 + Window]uint32
}

// Pack returns the body.
func (s Sums) Pack() []byte {
	body := binary.BigEndian.AppendUint16(make([]byte, 0, 16), uint16(s.Salt))
	for _, sum := range s.ByAge {
		body = binary.BigEndian.AppendUint32(body, sum)
	}
	return body
}

// ReadSums returns false for any other body.
func ReadSums(body []byte) (s Sums, ok bool) {
	if len(body) != 2+4*len(s.ByAge) {
		return s, false
	}
	s.Salt = Salt(binary.BigEndian.Uint16(body))
	for age := range s.ByAge {
		s.ByAge[age] = binary.BigEndian.Uint32(body[2+4*age:])
	}
	return s, true
}

// namesEnd is the length of what follows a Probe's names: a salt, and the sum of those reports.
const namesEnd = 2 + 4

// NoNames returns the body of a Probe, for AddName.
func NoNames(salt Salt) []byte { return endNames(make([]byte, 0, 24), salt, 0) }

func endNames(names []byte, salt Salt, sum uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(names, uint16(salt)), sum)
}

func splitNames(body []byte) (names []byte, salt Salt, sum uint32) {
	at := len(body) - namesEnd
	return body[:at], Salt(binary.BigEndian.Uint16(body[at:])), binary.BigEndian.Uint32(body[at+2:])
}

// AddName adds a report to the body of a Probe.
func AddName(body []byte, r evidence.Report) []byte {
	names, salt, sum := splitNames(body)
	name := r.Name()
	return endNames(append(names, name[:]...), salt, sum+salt.Sum(SumTerm(r)))
}

// NamesExactly says whether the body of a Probe was made of just these reports.
func NamesExactly(body []byte, reports []evidence.Report) bool {
	if len(body) != len(reports)*len(evidence.Name{})+namesEnd {
		return false
	}
	_, salt, sum := splitNames(body)
	for _, r := range reports {
		sum -= salt.Sum(SumTerm(r))
	}
	return sum == 0
}

// Differences is the body of a Missing that answers Sums. It has a bit for each age at which the member's sum is another.
type Differences byte

// Differences compares a holder's sums with a member's. Those of the holder's that are 0 are left out.
func (s Sums) Differences(other Sums) (d Differences) {
	for age := range s.ByAge {
		if s.ByAge[age] != 0 && s.ByAge[age] != other.ByAge[age] {
			d |= 1 << age
		}
	}
	return d
}

// Has says whether the sums of an age differ.
func (d Differences) Has(age int) bool { return d&(1<<age) != 0 }

// Pack returns the body.
func (d Differences) Pack() []byte { return []byte{byte(d)} }

// ReadDifferences returns false for any other body.
func ReadDifferences(body []byte) (Differences, bool) {
	if len(body) != 1 {
		return 0, false
	}
	return Differences(body[0]), true
}
