package rules

import (
	"encoding/binary"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Sums is the body of a Probe that asks about a holder's reports whose home or twin one committee is. It has the
// sum of their terms for the probe's epoch, and for each before it that is then open, by age.
// No run of names has its length.
type Sums [1 + Window]uint64

// SumTerm returns what a report adds to a sum. It rests on the evidence, so nobody can make up mail whose terms cancel.
func SumTerm(r evidence.Report) uint64 {
	digest := r.Digest()
	return binary.BigEndian.Uint64(digest[:])
}

// Pack returns the body.
func (s Sums) Pack() (body []byte) {
	for _, sum := range s {
		body = binary.BigEndian.AppendUint64(body, sum)
	}
	return body
}

// ReadSums returns false for any other body.
func ReadSums(body []byte) (s Sums, ok bool) {
	if len(body) != 8*len(s) {
		return s, false
	}
	for age := range s {
		s[age] = binary.BigEndian.Uint64(body[8*age:])
	}
	return s, true
}

// Differences is the body of a Missing that answers Sums. It has a bit for each age at which the member's sum is another.
type Differences byte

// Differences compares a holder's sums with a member's. Those of the holder's that are 0 are left out.
func (s Sums) Differences(other Sums) (d Differences) {
	for age := range s {
		if s[age] != 0 && s[age] != other[age] {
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
