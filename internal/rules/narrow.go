package rules

// A jury of ten committees or more has a narrow part: its first five, which hold its first ranks. Three fifths of those
// can certify by themselves. Against a third, 63 of 105 or 106 of 210 are safer than 95 of 189; against chosen peers they are not.
// So it is off with the default jury_size. Set that to 210 where jurors' CPU matters more: see journal/narrow-jury.md.
const narrowCommittees = 5

// Carries says whether the votes of some ranks make a certificate.
func (j *Jury) Carries(voted func(rank int) bool) bool {
	votes := 0
	for rank := range j.Jurors {
		if voted(rank) {
			votes++
		}
		if rank+1 == j.Narrow && 5*votes >= 3*j.Narrow {
			return true
		}
	}
	return votes >= j.Majority()
}

// IsWide says whether a certificate has a vote from beyond the narrow part.
func (j *Jury) IsWide(c Certificate) bool {
	for rank := j.Narrow; rank < len(j.Jurors); rank++ {
		if c.Signed(rank) {
			return true
		}
	}
	return false
}

// NarrowCommittees returns those that are sent proofs first.
func (j *Jury) NarrowCommittees() []int {
	if j.Narrow == 0 {
		return j.Committees
	}
	return j.Committees[:narrowCommittees]
}
